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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The open readers of a gateway, bounded in number and in bytes. Thread-safe; a miss blocks the
 * caller.
 *
 * <p>Nothing cached here can be out of date: a manifest is immutable, and a reader checks its route
 * on every read. Idle readers are closed because each counts as a process that uses its manifest.
 */
public final class ReaderCache {
  private static final int MAX_READER_COUNT = 4096;
  private static final long MAX_MANIFEST_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final long MAX_READER_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int READER_BYTES_PER_FEATURE = 256;
  private static final int MAX_SELECTION_COUNT = 16;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than a read's deadline, so that eviction fails no read in progress. */
  private static final long CLOSE_DELAY_SECONDS = 5;

  private record Key(String deployment, String manifestId) {}

  private record Entry(FeatureReader reader, Cache<List<String>, FeatureReader> selections) {}

  private final GenlockClient client;
  private final Map<String, CompletableFuture<Manifest>> manifestFetches =
      new ConcurrentHashMap<>();
  private final Cache<String, Manifest> manifests =
      Caffeine.newBuilder()
          .maximumWeight(MAX_MANIFEST_BYTES)
          .<String, Manifest>weigher((id, manifest) -> (int) RetainedSize.measureBytes(manifest))
          .evictionListener((id, manifest, cause) -> closeReaders(id))
          .build();
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .maximumWeight(MAX_READER_BYTES)
          .<Key, Entry>weigher((key, entry) -> estimateReaderBytes(entry.reader()))
          .expireAfterAccess(IDLE_TIMEOUT)
          .scheduler(Scheduler.systemScheduler())
          .evictionListener((key, entry, cause) -> scheduleClose(entry))
          .build();

  public ReaderCache(GenlockClient client) {
    this.client = client;
  }

  /**
   * Returns a reader for one request. The caller must not close it.
   *
   * @param features the argument of {@link FeatureReader#select}, or null for all features
   */
  public FeatureReader getReader(
      String deployment, String manifestId, @Nullable List<String> features) {
    Key key = new Key(deployment, manifestId);
    Entry cached = entries.getIfPresent(key);
    Entry entry = cached != null ? cached : openEntry(key);
    return features == null
        ? entry.reader()
        : entry.selections().get(features, entry.reader()::select);
  }

  /** Like {@link #getReader}, but returns null instead of opening or selecting. Never blocks. */
  public @Nullable FeatureReader findReader(
      String deployment, String manifestId, @Nullable List<String> features) {
    Entry entry = entries.getIfPresent(new Key(deployment, manifestId));
    if (entry == null) {
      return null;
    }
    return features == null ? entry.reader() : entry.selections().getIfPresent(features);
  }

  /** Opens outside the cache's lock, so that a slow registry delays no other deployment. */
  private Entry openEntry(Key key) {
    Names.checkName("deployment", key.deployment());
    FeatureReader reader = client.openReader(key.deployment(), getManifest(key));
    Entry entry = new Entry(reader, Caffeine.newBuilder().maximumSize(MAX_SELECTION_COUNT).build());
    Entry concurrent = entries.asMap().putIfAbsent(key, entry);
    if (concurrent == null) {
      return entry;
    }
    reader.close();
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

  private static int estimateReaderBytes(FeatureReader reader) {
    return (int)
        Math.max(
            MAX_READER_BYTES / MAX_READER_COUNT,
            (long) READER_BYTES_PER_FEATURE * reader.getFeatures().size());
  }

  private static void scheduleClose(@Nullable Entry entry) {
    if (entry != null) {
      CompletableFuture.delayedExecutor(CLOSE_DELAY_SECONDS, TimeUnit.SECONDS)
          .execute(entry.reader()::close);
    }
  }
}
