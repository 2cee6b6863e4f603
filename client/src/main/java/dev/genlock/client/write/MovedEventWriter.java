package dev.genlock.client.write;

import dev.genlock.client.WriteResult;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Writes the part of one grouping. A later grouping refuses a moved event that arrives before its
 * retraction, and the messages of a write have no order. So a refused part is written again once
 * its retractions are saved.
 *
 * @param startWrite starts to write a part with the given number of rows
 */
record MovedEventWriter(BiFunction<WritePart, Integer, CompletableFuture<WriteResult>> startWrite) {
  CompletableFuture<WriteResult> writePart(WritePart part, int rowCount) {
    CompletableFuture<WriteResult> attempt = startWrite.apply(part, rowCount);
    if (part.collisions() == null || !part.collisions().isPossible()) {
      return attempt;
    }
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    CompletableFuture<?> unused =
        attempt.whenComplete(
            (counts, error) -> {
              if (error == null) {
                result.complete(counts);
              } else if (hasCode(error, ErrorCode.INVALID_ARGUMENT)) {
                repeatAfterRetractions(part, rowCount, error, result);
              } else {
                result.completeExceptionally(error);
              }
            });
    return result;
  }

  private void repeatAfterRetractions(
      WritePart part, int rowCount, Throwable refusal, CompletableFuture<WriteResult> result) {
    RowBlockWriter retractions = new RowBlockWriter();
    for (RowBlockReader row = new RowBlockReader(part.block()); row.next(); ) {
      if (RowHeader.isTombstone(part.block(), row.getRowOffset())) {
        retractions.append(row.getTableId(), row);
      }
    }
    if (retractions.getRowCount() == 0) {
      result.completeExceptionally(refusal);
      return;
    }
    CompletableFuture<?> unused =
        startWrite
            .apply(
                new WritePart(part.keyspaceId(), retractions.toByteArray(), part.mode()),
                retractions.getRowCount())
            .thenCompose(counts -> startWrite.apply(part, rowCount))
            .whenComplete(
                (counts, error) -> {
                  if (error == null) {
                    result.complete(counts);
                  } else {
                    result.completeExceptionally(
                        convertRepeatError(Objects.requireNonNull(error.getCause())));
                  }
                });
  }

  /** UNAVAILABLE states that no row was sent, but the first attempt may have saved some. */
  private static Throwable convertRepeatError(Throwable error) {
    return hasCode(error, ErrorCode.UNAVAILABLE)
        ? new GenlockException(
            ErrorCode.OUTCOME_UNKNOWN, error.getMessage() + "; repeating the write is safe")
        : error;
  }

  private static boolean hasCode(Throwable error, ErrorCode code) {
    return error instanceof GenlockException failure && failure.getCode() == code;
  }
}
