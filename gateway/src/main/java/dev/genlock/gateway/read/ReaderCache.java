package dev.genlock.gateway.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The open readers of a gateway, bounded in number and in bytes. Thread-safe; a miss blocks the
 * caller.
 *
 * <p>A manifest is immutable but for its generation numbers, which no selection relies on, and a
 * reader checks its route on every read. Idle readers are closed because each counts as a process
 * that uses its manifest.
 */
public final class ReaderCache {
  private static final int MAX_READER_COUNT = 4096;
  private static final long MAX_MANIFEST_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final long MAX_READER_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int READER_BYTES_PER_FEATURE = 256;

  private static final int MAX_REPORTED_ID_LENGTH = 64;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than a read's deadline, so that eviction fails no read in progress. */
  private static final long CLOSE_DELAY_SECONDS = 5;

  private record Key(String deployment, String manifestId) {}

  /** The readers of one route, by client. That of the main client is always open. */
  private static final class Entry {
    final FeatureReader mainReader;
    final AtomicReferenceArray<@Nullable FeatureReader> readers;

    Entry(FeatureReader mainReader, int clientCount) {
      this.mainReader = mainReader;
      readers = new AtomicReferenceArray<>(clientCount);
      readers.set(0, mainReader);
    }
  }

  private final ReadLoops loops;
  private final List<GenlockClient> clients;
  private final GenlockClient client;
  private final Map<String, CompletableFuture<Manifest>> manifestFetches =
      new ConcurrentHashMap<>();
  private final SelectionCache selections =
      new SelectionCache(Runtime.getRuntime().maxMemory() / 8);
  private final Cache<String, Manifest> manifests =
      Caffeine.newBuilder()
          .maximumWeight(MAX_MANIFEST_BYTES)
          .<String, Manifest>weigher((id, manifest) -> (int) RetainedSize.measureBytes(manifest))
          .evictionListener((id, manifest, cause) -> closeReaders(id))
          .build();
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .maximumWeight(MAX_READER_BYTES)
          .<Key, Entry>weigher((key, entry) -> estimateEntryBytes(entry))
          .expireAfterAccess(IDLE_TIMEOUT)
          // Waking a pool thread for the maintenance costs a read more than running it.
          .executor(Runnable::run)
          .scheduler(Scheduler.systemScheduler())
          .evictionListener((key, entry, cause) -> scheduleClose(entry))
          .build();

  public ReaderCache(ReadLoops loops) {
    this.loops = loops;
    clients = loops.listClients();
    client = clients.getFirst();
  }

  /**
   * Returns a reader on the client of the calling loop, for one request. The caller must not close
   * it. Unless {@code mayBlock}, it returns null instead of opening or selecting.
   *
   * @param selection null for all features
   */
  public @Nullable FeatureReader findReader(
      String deployment,
      String manifestId,
      @Nullable FeatureSelection selection,
      boolean mayBlock) {
    if (selection != null) {
      return findSelection(deployment, manifestId, selection, mayBlock);
    }
    Key key = new Key(deployment, manifestId);
    Entry entry = entries.getIfPresent(key);
    FeatureReader cached = entry == null ? null : entry.readers.get(loops.getClientIndex());
    return cached != null || !mayBlock ? cached : openCountedReader(key, entry);
  }

  /** Like {@link #findReader}, for any kind of selection. */
  public <T> @Nullable T findSelection(
      String deployment, String manifestId, Selection<T> selection, boolean mayBlock) {
    FeatureReader reader = findReader(deployment, manifestId, null, mayBlock);
    return reader == null ? null : selections.findResult(reader, selection, mayBlock);
  }

  /** Like {@link #findReader}, but it blocks, and a failure does not count as a failed read. */
  public FeatureReader getDiagnosticReader(
      String deployment, String manifestId, @Nullable FeatureSelection selection) {
    Names.checkName("deployment", deployment);
    Key key = new Key(deployment, manifestId);
    FeatureReader cached = findReader(deployment, manifestId, null, false);
    FeatureReader reader = cached == null ? openReader(key, entries.getIfPresent(key)) : cached;
    return selection == null
        ? reader
        : Objects.requireNonNull(selections.findResult(reader, selection, true));
  }

  private FeatureReader openCountedReader(Key key, @Nullable Entry cachedEntry) {
    Names.checkName("deployment", key.deployment());
    try {
      return openReader(key, cachedEntry);
    } catch (GenlockException e) {
      if (key.manifestId().length() <= MAX_REPORTED_ID_LENGTH) {
        client.recordUnopenedRead(key.deployment(), key.manifestId());
      }
      throw e;
    }
  }

  /** Opens outside the cache's lock, so that a slow registry delays no other deployment. */
  private FeatureReader openReader(Key key, @Nullable Entry cachedEntry) {
    Entry entry = cachedEntry == null ? openEntry(key) : cachedEntry;
    int index = loops.getClientIndex();
    FeatureReader reader =
        clients.get(index).openReader(key.deployment(), entry.mainReader.getManifest());
    FeatureReader concurrent = entry.readers.compareAndExchange(index, null, reader);
    if (concurrent != null) {
      reader.close();
      return concurrent;
    }
    if (!entry.equals(entries.getIfPresent(key))) {
      // The entry was evicted meanwhile, and may have been closed without this reader.
      scheduleClose(entry);
    }
    return reader;
  }

  private Entry openEntry(Key key) {
    Entry entry = new Entry(client.openReader(key.deployment(), getManifest(key)), clients.size());
    Entry concurrent = entries.asMap().putIfAbsent(key, entry);
    if (concurrent == null) {
      return entry;
    }
    entry.mainReader.close();
    return concurrent;
  }

  /** Concurrent first reads share one request, and its failure. */
  private Manifest getManifest(Key key) {
    CompletableFuture<Manifest> own = new CompletableFuture<>();
    CompletableFuture<Manifest> running = manifestFetches.putIfAbsent(key.manifestId(), own);
    if (running == null) {
      try {
        own.complete(fetchManifest(key.manifestId()));
      } catch (RuntimeException | Error e) {
        own.completeExceptionally(e);
      } finally {
        manifestFetches.remove(key.manifestId());
      }
    }
    try {
      return (running == null ? own : running).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof GenlockException refusal ? refusal : e;
    }
  }

  private Manifest fetchManifest(String manifestId) {
    Manifest manifest = manifests.getIfPresent(manifestId);
    if (manifest != null) {
      return manifest;
    }
    try {
      manifest = client.callAdmin(new AdminRequest.GetManifest(manifestId));
    } catch (GenlockException e) {
      throw e.getCode() == ErrorCode.NOT_FOUND
          ? new GenlockException(ErrorCode.MANIFEST_NOT_ADMITTED, e.getMessage(), e)
          : e;
    }
    manifests.put(manifestId, manifest);
    return manifest;
  }

  /** A reader retains its manifest. */
  private void closeReaders(@Nullable String manifestId) {
    for (Key key : entries.asMap().keySet()) {
      if (key.manifestId().equals(manifestId)) {
        scheduleClose(entries.asMap().remove(key));
      }
    }
  }

  private static int estimateEntryBytes(Entry entry) {
    long featureCount = (long) entry.mainReader.getFeatures().size() * entry.readers.length();
    return Math.clamp(
        READER_BYTES_PER_FEATURE * featureCount,
        (int) (MAX_READER_BYTES / MAX_READER_COUNT),
        Integer.MAX_VALUE);
  }

  private void scheduleClose(@Nullable Entry entry) {
    if (entry != null) {
      CompletableFuture.delayedExecutor(CLOSE_DELAY_SECONDS, TimeUnit.SECONDS)
          .execute(() -> closeEntry(entry));
    }
  }

  private void closeEntry(Entry entry) {
    for (int index = 0; index < entry.readers.length(); index++) {
      FeatureReader reader = entry.readers.get(index);
      if (reader != null) {
        reader.close();
        selections.removeReader(reader);
      }
    }
  }
}
