package dev.genlock.client.write;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The rows of one write call that belong to one keyspace. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record WritePart(int keyspaceId, byte[] block, WriteMode mode) {
  /**
   * Completes {@code result} once all {@code partResults} are done, with the first of them if none
   * has failed.
   */
  static void completeAfter(
      List<CompletableFuture<WriteResult>> partResults, CompletableFuture<WriteResult> result) {
    CompletableFuture<?> unused =
        CompletableFuture.allOf(partResults.toArray(new CompletableFuture<?>[0]))
            .whenComplete(
                (none, anyError) -> {
                  if (anyError == null) {
                    result.complete(partResults.get(0).join());
                  } else {
                    result.completeExceptionally(selectError(partResults));
                  }
                });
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
