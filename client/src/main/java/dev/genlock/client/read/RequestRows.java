package dev.genlock.client.read;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a finished read that has request views. Each such view follows the key groups as one
 * more group, so that its rows are decoded like those of a reply. They are computed on first use,
 * which keeps that work off the client's loop. Thread-safe.
 */
public final class RequestRows {
  private static final FeatureStatus[] STATUSES = FeatureStatus.values();
  private static final long MAX_BYTES = Math.min(ReadCall.MAX_REPLY_BYTES, 1 << 30);

  // As in ReadCall. The entries of request views are set by compute.
  public final KeyLookup[] lookupsByVector;
  public final int[] rowOffsets;
  public final byte[] rowStatuses;

  final RoutePlan plan;
  final int vectorCount;
  final long timeMicros;
  private final byte[][] requestValues;
  private final @Nullable MissingValueCounter counter;
  private volatile boolean isComputed;

  // Guarded by this.
  private byte[] buffer = new byte[0];
  private int size;

  public RequestRows(ReadCall call, RoutePlan plan, byte[] storedRowStatuses) {
    this.plan = plan;
    vectorCount = call.vectorCount;
    timeMicros = call.clusterTimeMicros;
    requestValues = call.requestValues;
    counter = call.requestValueCounter;
    int addedCount = plan.readPlan.requests.length * vectorCount;
    lookupsByVector = Arrays.copyOf(call.lookupsByVector, call.lookupsByVector.length + addedCount);
    rowOffsets = Arrays.copyOf(call.rowOffsets, call.rowOffsets.length + addedCount);
    rowStatuses = Arrays.copyOf(storedRowStatuses, rowOffsets.length);
    Arrays.fill(
        rowStatuses,
        storedRowStatuses.length,
        rowStatuses.length,
        (byte) FeatureStatus.PRESENT.ordinal());
  }

  public void compute() {
    compute(byteCount -> {}, () -> {});
  }

  /**
   * Computes the rows unless that is done. {@code addMemory} gets each growth, and {@code onVector}
   * runs after each evaluation. Either may throw.
   */
  public void compute(LongConsumer addMemory, Runnable onVector) {
    if (!isComputed) {
      computeOnce(addMemory, onVector);
    }
  }

  private synchronized void computeOnce(LongConsumer addMemory, Runnable onVector) {
    if (isComputed) {
      return;
    }
    size = 0;
    RequestPlan[] requests = plan.readPlan.requests;
    for (int index = 0; index < requests.length; index++) {
      int group = plan.readPlan.groups.length + index;
      int firstRowIndex = rowOffsets.length - (requests.length - index) * vectorCount;
      reserveBytes((long) requests[index].getLayout().getFixedSize() * vectorCount, addMemory);
      requests[index].evaluate(
          this,
          (vector, row, length) -> {
            int lookupIndex = group * vectorCount + vector;
            if (row == null) {
              lookupsByVector[lookupIndex] = lookupsByVector[lookupIndex - 1];
              return;
            }
            onVector.run();
            reserveBytes(length, addMemory);
            System.arraycopy(row, 0, buffer, size, length);
            rowOffsets[firstRowIndex + vector] = size;
            size += length;
            lookupsByVector[lookupIndex] = new KeyLookup(group, firstRowIndex + vector, 0, 0, null);
          });
    }
    for (int index = plan.readPlan.groups.length * vectorCount;
        index < lookupsByVector.length;
        index++) {
      lookupsByVector[index].reply = buffer;
    }
    if (counter != null) {
      counter.countVectors(vectorCount, lookupsByVector, rowOffsets, rowStatuses);
    }
    isComputed = true;
  }

  private void reserveBytes(long byteCount, LongConsumer addMemory) {
    long required = size + byteCount;
    if (required > MAX_BYTES) {
      throw GenlockException.limitExceeded(
          "the request features of one read exceed " + MAX_BYTES + " bytes; read fewer keys");
    } else if (required > buffer.length) {
      int capacity = (int) Math.min(MAX_BYTES, Math.max(required, 2L * buffer.length));
      addMemory.accept((long) capacity - buffer.length);
      buffer = Arrays.copyOf(buffer, capacity);
    }
  }

  byte[] getRequestValue(int vectorIndex, int fieldIndex) {
    return requestValues[fieldIndex * vectorCount + vectorIndex];
  }

  KeyLookup getLookup(int vectorIndex, ViewDecoder decoder) {
    return lookupsByVector[decoder.groupIndex * vectorCount + vectorIndex];
  }

  FeatureStatus getRowStatus(int rowIndex) {
    return STATUSES[rowStatuses[rowIndex]];
  }
}
