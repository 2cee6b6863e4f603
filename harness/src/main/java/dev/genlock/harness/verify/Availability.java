package dev.genlock.harness.verify;

import dev.genlock.harness.history.Operation;
import java.util.List;

/**
 * What callers experienced in an interval. A call belongs to the interval in which it began. A call
 * has failed if it was unavailable; a refusal, such as that of a revoked manifest, is an answer.
 */
public record Availability(
    long readCount,
    long failedReadCount,
    long writeCount,
    long failedWriteCount,
    long slowestWriteMillis) {
  static Availability measure(List<Operation> operations) {
    List<Operation> reads =
        operations.stream().filter(call -> call.call() instanceof Operation.Read).toList();
    List<Operation> writes =
        operations.stream().filter(call -> call.call() instanceof Operation.Write).toList();
    return new Availability(
        reads.size(),
        reads.stream().filter(Operation::hasUnknownOutcome).count(),
        writes.size(),
        writes.stream().filter(Operation::hasUnknownOutcome).count(),
        writes.stream()
                .mapToLong(write -> write.completeNanos() - write.invokeNanos())
                .max()
                .orElse(0)
            / 1_000_000);
  }

  @Override
  public String toString() {
    return "%d of %d reads and %d of %d writes failed; slowest write %d ms"
        .formatted(failedReadCount, readCount, failedWriteCount, writeCount, slowestWriteMillis);
  }
}
