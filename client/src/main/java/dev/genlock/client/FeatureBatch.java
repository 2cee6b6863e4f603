package dev.genlock.client;

import dev.genlock.client.read.KeyLookup;
import dev.genlock.client.read.ReadCall;
import dev.genlock.client.read.RequestRows;
import dev.genlock.client.read.RoutePlan;
import dev.genlock.client.read.ViewDecoder;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.NumberDecoder;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one read, in the order of its keys and all under one route. Rows stay encoded
 * until an accessor reads them, and the first accessor computes the features of request views.
 * Immutable and thread-safe.
 */
public final class FeatureBatch {
  private static final FeatureStatus[] STATUSES = FeatureStatus.values();
  private static final int PRESENT = FeatureStatus.PRESENT.ordinal();

  final RoutePlan plan;
  private final EventLoop loop;
  private final long leaseEndNanos;
  private final int vectorCount;
  private final long epoch;
  private final KeyLookup[] lookupsByVector;
  private final int[] rowOffsets;
  private final byte[] rowStatuses;
  private final @Nullable RequestRows requestRows;
  private final int storedLookupCount;

  FeatureBatch(EventLoop loop, ReadCall call, RoutePlan plan, byte[] rowStatuses) {
    this.loop = loop;
    this.plan = plan;
    this.leaseEndNanos = call.leaseEndNanos;
    this.vectorCount = call.vectorCount;
    this.epoch = call.epoch;
    RequestRows computed =
        plan.readPlan.hasRequestViews() ? new RequestRows(call, plan, rowStatuses) : null;
    this.requestRows = computed;
    call.requestRows = computed;
    this.storedLookupCount = call.lookupsByVector.length;
    this.lookupsByVector = computed == null ? call.lookupsByVector : computed.lookupsByVector;
    this.rowOffsets = computed == null ? call.rowOffsets : computed.rowOffsets;
    this.rowStatuses = computed == null ? rowStatuses : computed.rowStatuses;
  }

  public int getVectorCount() {
    return vectorCount;
  }

  public int getFeatureCount() {
    return plan.featureColumns.length;
  }

  public List<FeatureInfo> getFeatures() {
    return plan.readPlan.features;
  }

  /** Returns the lowest epoch under which a node answered a part of the read. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns the monotonic time from which a relay must no longer hand this batch to a caller. A
   * suspension of the machine makes it earlier.
   */
  public long getLeaseEndNanos() {
    return leaseEndNanos - loop.getSuspendedNanos();
  }

  /** Returns the number, in this cluster, of the generation that the feature was read from. */
  public int getGeneration(int featureIndex) {
    return plan.featureDecoders[featureIndex].name.number();
  }

  /** Returns the encoded size of all vectors' stored rows, counting a repeated key each time. */
  public long computeRowBytes() {
    long byteCount = 0;
    for (int index = 0; index < storedLookupCount; index++) {
      KeyLookup lookup = lookupsByVector[index];
      byte[] reply = Objects.requireNonNull(lookup.reply);
      for (int i = 0; i < plan.decoders[lookup.groupIndex].length; i++) {
        int offset = rowOffsets[lookup.firstRowIndex + i];
        if (offset != ReadCall.NO_ROW) {
          byteCount += LittleEndian.getInt(reply, offset - Integer.BYTES);
        }
      }
    }
    return byteCount;
  }

  /**
   * Computes the features of request views now, on this thread, unless that is done.
   *
   * @param addMemory receives the bytes that they take, and may throw to end the computation
   */
  public void computeRequestFeatures(LongConsumer addMemory) {
    computeRequestFeatures(addMemory, () -> {});
  }

  /** Also runs {@code onVector} after each evaluation, which may throw likewise. */
  public void computeRequestFeatures(LongConsumer addMemory, Runnable onVector) {
    if (requestRows != null) {
      requestRows.compute(addMemory, onVector);
    }
  }

  private void computeRequestFeatures() {
    if (requestRows != null) {
      requestRows.compute();
    }
  }

  public FeatureVector getVector(int vectorIndex) {
    computeRequestFeatures();
    return new FeatureVector(this, Objects.checkIndex(vectorIndex, vectorCount));
  }

  /**
   * Copies all vectors in row-major order. A bool becomes 0 or 1. A feature that is not PRESENT, or
   * is neither a number nor a bool, becomes NaN in {@code values} and false in {@code valid}.
   */
  public void copyTo(double[] values, boolean[] valid) {
    copyVectors(0, vectorCount, values, null, valid);
  }

  /** Like {@link #copyTo(double[], boolean[])}, rounding each value to a float. */
  public void copyTo(float[] values, boolean[] valid) {
    copyVectors(0, vectorCount, null, values, valid);
  }

  /**
   * Copies all vectors in column-major order.
   *
   * @param statuses receives each {@link FeatureStatus} ordinal, at {@code featureIndex *
   *     vectorCount + vectorIndex}
   * @param values for each feature, the array that receives its values if its type has a fixed
   *     width, little-endian; the entry of a value that is not PRESENT is left as it is
   * @param valueOffsets for each feature, the offset of its first value in that array
   */
  public void copyColumns(byte[] statuses, byte[][] values, int[] valueOffsets) {
    computeRequestFeatures();
    new ColumnCopier(this).copyColumns(statuses, values, valueOffsets);
  }

  void copyVectors(
      int firstIndex,
      int count,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid) {
    computeRequestFeatures();
    int featureCount = getFeatureCount();
    for (int i = 0; i < count; i++) {
      if (i > 0) {
        NumberDecoder.copyPreviousVector(i, featureCount, doubles, floats, valid);
      }
      for (int group = 0; group < plan.decoders.length; group++) {
        int lookupIndex = group * vectorCount + firstIndex + i;
        KeyLookup lookup = lookupsByVector[lookupIndex];
        if (i > 0 && lookup == lookupsByVector[lookupIndex - 1]) {
          continue;
        }
        byte[] reply = Objects.requireNonNull(lookup.reply);
        int rowIndex = lookup.firstRowIndex;
        for (ViewDecoder decoder : plan.decoders[group]) {

          if (rowStatuses[rowIndex] == PRESENT) {
            decoder.numbers.copyNumbers(
                reply, rowOffsets[rowIndex], doubles, floats, valid, i * featureCount);
          } else {
            decoder.numbers.clearNumbers(doubles, floats, valid, i * featureCount);
          }
          rowIndex++;
        }
      }
    }
  }

  KeyLookup getLookup(int vectorIndex, ViewDecoder decoder) {
    return lookupsByVector[decoder.groupIndex * vectorCount + vectorIndex];
  }

  int getRowOffset(KeyLookup lookup, ViewDecoder decoder) {
    return rowOffsets[lookup.firstRowIndex + decoder.indexInGroup];
  }

  FeatureStatus getRowStatus(KeyLookup lookup, ViewDecoder decoder) {
    return STATUSES[rowStatuses[lookup.firstRowIndex + decoder.indexInGroup]];
  }
}
