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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Opens and finishes the corrections of one client at the registry. Thread-safe. */
final class CorrectionRecorder {
  private static final int MAX_KNOWN_COUNT = 1024;

  private final ClientContext context;
  private final AdminClient admin;

  /**
   * Whether each recent correction has finished. It stands in for the image's open corrections,
   * which a cluster lacks below version 3.
   */
  private final Map<Correction, Boolean> knownCorrections = new LinkedHashMap<>();

  /** The recent parts that were sent below cluster version 3 and are not known to be saved. */
  private final Set<Part> unsavedParts = new LinkedHashSet<>();

  private record Correction(int sourceId, long epoch, String caller) {}

  record Part(int sourceId, long epoch, String idempotencyKey) {}

  CorrectionRecorder(ClientContext context, AdminClient admin) {
    this.context = context;
    this.admin = admin;
  }

  /** Records a correction, unless its idempotency key has done so, and returns its epoch. */
  long recordCorrection(SourceGeneration source, int rowCount, AdminOptions options) {
    long previousEpoch = tracksCorrections() ? 0 : fetchEpoch(source);
    long epoch = context.await(() -> sendRecordRequest(source, rowCount, options));
    boolean isFinished = addCorrection(new Correction(source.id(), epoch, options.caller()), false);
    if (epoch <= previousEpoch && !isFinished) {
      throw createRepeatConflict();
    }
    return epoch;
  }

  /**
   * Records a part whose {@code epoch} the caller states, unless this client has recorded that
   * correction or the primaries check the epoch.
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
    return isKnown(correction)
        ? CompletableFuture.completedFuture(null)
        : sendRecordRequest(
                source, rowCount, options.withIdempotencyKey(null).withExpectedEpoch(null))
            .thenRun(() -> addCorrection(correction, false));
  }

  /** Below cluster version 3, throws CONFLICT if {@code part} was sent before and not saved. */
  void markPartSent(Part part) {
    if (!tracksCorrections() && !addUnsavedPart(part)) {
      throw createRepeatConflict();
    }
  }

  synchronized void markPartSaved(Part part) {
    unsavedParts.remove(part);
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

  private boolean tracksCorrections() {
    return context.getClusterVersion() >= ClusterVersion.RELEASE_0_3;
  }

  /** Returns an epoch that is not below that of any earlier change. */
  private long fetchEpoch(SourceGeneration source) {
    admin.getSource(source.definition().name(), source.number());
    return context.getNewestEpoch();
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

  private synchronized boolean addUnsavedPart(Part part) {
    boolean isNew = unsavedParts.add(part);
    if (unsavedParts.size() > MAX_KNOWN_COUNT) {
      unsavedParts.remove(unsavedParts.iterator().next());
    }
    return isNew;
  }

  private synchronized boolean isKnown(Correction correction) {
    return knownCorrections.containsKey(correction);
  }

  /** Returns whether the correction has finished, now or earlier. */
  private synchronized boolean addCorrection(Correction correction, boolean isFinished) {
    boolean result = knownCorrections.merge(correction, isFinished, Boolean::logicalOr);
    if (knownCorrections.size() > MAX_KNOWN_COUNT) {
      knownCorrections.remove(knownCorrections.keySet().iterator().next());
    }
    return result;
  }
}
