package dev.genlock.client.write;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EventCollisions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one write call that belong to one keyspace.
 *
 * @param collisions null unless the call has a part for each grouping of an event source
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record WritePart(
    int keyspaceId, byte[] block, WriteMode mode, @Nullable EventCollisions collisions) {
  public WritePart(int keyspaceId, byte[] block, WriteMode mode) {
    this(keyspaceId, block, mode, null);
  }

  /**
   * Completes {@code result} once all {@code partResults} are done, with their combined counts if
   * none has failed.
   */
  static void completeAfter(
      List<CompletableFuture<WriteResult>> partResults, CompletableFuture<WriteResult> result) {
    CompletableFuture<?> unused =
        CompletableFuture.allOf(partResults.toArray(new CompletableFuture<?>[0]))
            .whenComplete(
                (none, anyError) -> {
                  if (anyError == null) {
                    result.complete(
                        combineResults(partResults.stream().map(CompletableFuture::join).toList()));
                  } else {
                    result.completeExceptionally(selectError(partResults));
                  }
                });
  }

  /**
   * Returns the result of the first grouping, without the superseded events that another one must
   * serve, as it does if its retention is longer. A grouping has no copy of an event with a null
   * key.
   */
  private static WriteResult combineResults(List<WriteResult> results) {
    WriteResult first = results.get(0);
    long maxServedCount =
        results.stream()
            .mapToLong(part -> part.rowCount() - part.supersededRowCount())
            .max()
            .orElseThrow();
    long supersededCount = Math.max(0, first.rowCount() - maxServedCount);
    return new WriteResult(first.rowCount(), supersededCount, first.tiedRowCount());
  }

  /** UNAVAILABLE states that no row was sent, so it holds only if it does for every part. */
  private static Throwable selectError(List<CompletableFuture<WriteResult>> partResults) {
    List<Throwable> errors =
        partResults.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(part -> part.handle((value, error) -> error).join())
            .toList();
    List<Throwable> otherErrors =
        errors.stream()
            .filter(
                error ->
                    !(error instanceof GenlockException refusal)
                        || refusal.getCode() != ErrorCode.UNAVAILABLE)
            .toList();
    if (!otherErrors.isEmpty()) {
      return otherErrors.get(0);
    }
    return errors.size() == partResults.size()
        ? errors.get(0)
        : new GenlockException(
            ErrorCode.OUTCOME_UNKNOWN,
            "only some groupings have saved the events: %s; repeating the write is safe"
                .formatted(errors.get(0).getMessage()));
  }
}
