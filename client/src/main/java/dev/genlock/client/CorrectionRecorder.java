package dev.genlock.client;

import dev.genlock.client.admin.AdminClient;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Puts every correction that a client writes into the history. Thread-safe. */
final class CorrectionRecorder {
  /** A part of a correction that has been forgotten only gets an entry of its own. */
  private static final int MAX_KNOWN_COUNT = 1024;

  private final AdminClient admin;
  private final Set<Correction> knownCorrections = new LinkedHashSet<>();

  private record Correction(int sourceId, long epoch, String caller) {}

  CorrectionRecorder(AdminClient admin) {
    this.admin = admin;
  }

  /** Records a new correction, and yields its epoch. */
  CompletableFuture<Long> recordCorrection(
      SourceGeneration source, int rowCount, AdminOptions options) {
    return admin
        .callAdminAsync(
            new AdminRequest.RecordCorrection(
                source.definition().name(), source.number(), rowCount),
            options)
        .thenApply(
            reply -> {
              addCorrection(new Correction(source.id(), reply.epoch(), options.caller()));
              return reply.epoch();
            });
  }

  /**
   * Records a part whose {@code epoch} the caller states, unless this client has recorded that
   * correction.
   */
  CompletableFuture<Void> recordPart(
      SourceGeneration source, long epoch, int rowCount, AdminOptions options) {
    Correction correction = new Correction(source.id(), epoch, options.caller());
    return isKnown(correction)
        ? CompletableFuture.completedFuture(null)
        : recordCorrection(
                source, rowCount, options.withIdempotencyKey(null).withExpectedEpoch(null))
            .thenRun(() -> addCorrection(correction));
  }

  private synchronized boolean isKnown(Correction correction) {
    return knownCorrections.contains(correction);
  }

  private synchronized void addCorrection(Correction correction) {
    knownCorrections.add(correction);
    if (knownCorrections.size() > MAX_KNOWN_COUNT) {
      knownCorrections.remove(knownCorrections.iterator().next());
    }
  }
}
