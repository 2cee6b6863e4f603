package dev.genlock.client;

import dev.genlock.client.admin.AdminClient;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.RepeatKeys;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens and finishes the corrections of one client at the registry. Thread-safe. */
final class CorrectionRecorder {
  private static final int MAX_KNOWN_COUNT = 1024;

  /** The registry never has it, so a request that expects it gets only its key's first reply. */
  private static final long IMPOSSIBLE_EPOCH = -1;

  private final ClientContext context;
  private final AdminClient admin;

  /**
   * Whether each recent correction has finished. It stands in for the image's open corrections,
   * which a cluster lacks below version 3.
   */
  private final Map<Correction, Boolean> knownCorrections = new LinkedHashMap<>();

  /** Whether each recent part that this client attempted below cluster version 3 is saved. */
  private final Map<Part, Boolean> knownParts = new LinkedHashMap<>();

  private record Correction(int sourceId, long epoch, String caller) {}

  private record Part(int sourceId, long epoch, String idempotencyKey) {
    Part {
      idempotencyKey = RepeatKeys.getOriginalKey(idempotencyKey);
    }
  }

  CorrectionRecorder(ClientContext context, AdminClient admin) {
    this.context = context;
    this.admin = admin;
  }

  /** Records a correction, unless its idempotency key has done so, and returns its epoch. */
  long recordCorrection(SourceGeneration source, int rowCount, AdminOptions options) {
    long previousEpoch = tracksCorrections() ? 0 : fetchEpoch(source);
    long epoch = recordAttempt(source, rowCount, options);
    boolean isFinished = addCorrection(new Correction(source.id(), epoch, options.caller()), false);
    if (epoch <= previousEpoch && !isFinished) {
      throw createRepeatConflict();
    }
    return epoch;
  }

  /**
   * Like {@link #recordCorrection}, for a caller that sends no rows yet. Below cluster version 3 it
   * uses another key, because a recorded key there means that rows may have been sent.
   */
  long reserveCorrection(SourceGeneration source, int rowCount, AdminOptions options) {
    String key = options.idempotencyKey();
    return recordCorrection(
        source,
        rowCount,
        key == null || tracksCorrections()
            ? options
            : options.withIdempotencyKey(key + ":reserved"));
  }

  /**
   * Records a part whose {@code epoch} the caller states, unless this client has recorded that
   * correction, {@link #markPartSent} records the part, or the primaries check the epoch.
   */
  CompletableFuture<Void> recordPart(
      SourceGeneration source, long epoch, int rowCount, AdminOptions options) {
    if (tracksCorrections()) {
      // A write must state an epoch that is not below its correction's.
      return epoch <= context.getNewestEpoch()
          ? CompletableFuture.completedFuture(null)
          : ClientContext.discardResult(
              admin.getSourceAsync(source.definition().name(), source.number()));
    }
    Correction correction = new Correction(source.id(), epoch, options.caller());
    return isKnown(correction) || options.idempotencyKey() != null
        ? CompletableFuture.completedFuture(null)
        : sendRecordRequest(
                source, rowCount, options.withIdempotencyKey(null).withExpectedEpoch(null))
            .thenRun(() -> addCorrection(correction, false));
  }

  /**
   * Below cluster version 3, records the key of a part whose {@code epoch} the caller states.
   * Throws CONFLICT if any client has sent the part before, unless this one has saved it.
   */
  void markPartSent(SourceGeneration source, long epoch, int rowCount, AdminOptions options) {
    String key = options.idempotencyKey();
    if (key == null || tracksCorrections()) {
      return;
    }
    Boolean isSaved = addEntry(knownParts, new Part(source.id(), epoch, key), false);
    if (isSaved == null && !RepeatKeys.isRepeat(key)) {
      long previousEpoch = fetchEpoch(source);
      if (recordAttempt(source, rowCount, options.withExpectedEpoch(null)) > previousEpoch) {
        return;
      }
    }
    if (isSaved == null || !isSaved) {
      throw createRepeatConflict();
    }
  }

  void markPartSaved(SourceGeneration source, long epoch, @Nullable String idempotencyKey) {
    if (idempotencyKey != null) {
      addEntry(knownParts, new Part(source.id(), epoch, idempotencyKey), true);
    }
  }

  void finishCorrection(SourceGeneration source, long epoch, String caller) {
    addCorrection(new Correction(source.id(), epoch, caller), true);
    if (!tracksCorrections()) {
      return;
    }
    try {
      admin.callAdmin(
          new AdminRequest.FinishCorrection(source.definition().name(), source.number(), epoch),
          AdminOptions.DEFAULT.withCaller(caller));
    } catch (GenlockException ignored) {
      // The rows are saved, and the correction expires by itself.
    }
  }

  boolean tracksCorrections() {
    return context.getClusterVersion() >= ClusterVersion.RELEASE_0_3;
  }

  /** Returns an epoch that is not below that of any earlier change. */
  private long fetchEpoch(SourceGeneration source) {
    admin.getSource(source.definition().name(), source.number());
    return context.getNewestEpoch();
  }

  private long recordAttempt(SourceGeneration source, int rowCount, AdminOptions options) {
    String key = options.idempotencyKey();
    AdminOptions sentOptions =
        key != null && RepeatKeys.isRepeat(key)
            ? options
                .withIdempotencyKey(RepeatKeys.getOriginalKey(key))
                .withExpectedEpoch(IMPOSSIBLE_EPOCH)
            : options;
    try {
      return context.await(() -> sendRecordRequest(source, rowCount, sentOptions));
    } catch (GenlockException e) {
      throw AdminOptions.isEpochMismatch(e, IMPOSSIBLE_EPOCH)
          ? new GenlockException(
              ErrorCode.CONFLICT,
              "the registry has no record of the correction's first attempt, so rows that were written since cannot be recognized;"
                  + " check the rows, and correct those that are still wrong under a new idempotency key",
              e)
          : e;
    }
  }

  private CompletableFuture<Long> sendRecordRequest(
      SourceGeneration source, int rowCount, AdminOptions options) {
    return admin
        .callAdminAsync(
            new AdminRequest.RecordCorrection(
                source.definition().name(), source.number(), rowCount),
            options)
        .thenApply(EpochReply::epoch);
  }

  private static GenlockException createRepeatConflict() {
    return new GenlockException(
        ErrorCode.CONFLICT,
        "the correction's first attempt may not have reached all its keys, and before 'genlock cluster upgrade' a repeat could replace later rows;"
            + " check the rows, and correct those that are still wrong under a new idempotency key");
  }

  private synchronized boolean isKnown(Correction correction) {
    return knownCorrections.containsKey(correction);
  }

  /** Returns whether the correction has finished, now or earlier. */
  private boolean addCorrection(Correction correction, boolean isFinished) {
    Boolean wasFinished = addEntry(knownCorrections, correction, isFinished);
    return isFinished || (wasFinished != null && wasFinished);
  }

  /** Returns the previous value of {@code key}. A value that is true stays so. */
  private synchronized <K> @Nullable Boolean addEntry(
      Map<K, Boolean> entries, K key, boolean isDone) {
    Boolean wasDone = entries.get(key);
    entries.merge(key, isDone, Boolean::logicalOr);
    if (entries.size() > MAX_KNOWN_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
    return wasDone;
  }
}
