package dev.genlock.simulator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.Operation.Write;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the rows of refused writes that an earlier attempt has saved. Their caller cannot know of
 * them, but they may rightly open the gate. A row is recognized by its random created time.
 */
final class RefusedWrites {
  private final Supplier<List<byte[]>> listDiskContents;
  private final List<Operation> unseenRows = new ArrayList<>();
  private final List<Operation> savedRows = new ArrayList<>();

  RefusedWrites(Supplier<List<byte[]>> listDiskContents) {
    this.listDiskContents = listDiskContents;
  }

  /** Notes the rows of a refused write, and searches the disks when a rollout may have passed. */
  void recordOperation(Operation operation) {
    boolean mayHaveActed = operation.succeeded() || operation.hasUnknownOutcome();
    if (operation.call() instanceof Write write
        && !mayHaveActed
        && operation.error() != ErrorCode.INVALID_ARGUMENT) {
      for (RowWrite row : write.rows()) {
        unseenRows.add(
            new Operation(
                operation.caller(),
                operation.invokeNanos(),
                operation.completeNanos(),
                new Write(write.source(), List.of(row)),
                ErrorCode.OUTCOME_UNKNOWN));
      }
    } else if (operation.call() instanceof Operation.Admin admin
        && admin.request() instanceof AdminRequest.Rollout
        && mayHaveActed) {
      searchDisks();
    }
  }

  /** Returns one write of unknown outcome for each refused row that a disk has held. */
  List<Operation> listSavedRows() {
    searchDisks();
    return savedRows;
  }

  private void searchDisks() {
    if (unseenRows.isEmpty()) {
      return;
    }
    Map<Long, List<Operation>> rowsByCreatedTime =
        unseenRows.stream().collect(Collectors.groupingBy(RefusedWrites::getCreatedMicros));
    long[] createdTimes =
        unseenRows.stream().mapToLong(RefusedWrites::getCreatedMicros).sorted().toArray();
    for (byte[] bytes : listDiskContents.get()) {
      for (int offset = 0; offset + Long.BYTES <= bytes.length; offset++) {
        long value = LittleEndian.getLong(bytes, offset);
        if (Arrays.binarySearch(createdTimes, value) >= 0 && rowsByCreatedTime.containsKey(value)) {
          savedRows.addAll(rowsByCreatedTime.remove(value));
        }
      }
    }
    unseenRows.removeIf(row -> !rowsByCreatedTime.containsKey(getCreatedMicros(row)));
  }

  private static long getCreatedMicros(Operation write) {
    return ((Write) write.call()).rows().getFirst().createdTimeMicros();
  }
}
