package dev.genlock.client.read;

import dev.genlock.client.FeatureVector;
import dev.genlock.client.RequestField;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** A call that has succeeded at {@code endNanos}, and no longer changes. */
record FinishedRead(ReadCall call, RoutePlan plan, byte[] rowStatuses, long endNanos) {
  private static final byte[] NO_BYTES = {};

  /** Computes the features of request views, unless the caller has. Thread-safe. */
  LoggedRead toLoggedRead() {
    if (call.requestRows != null) {
      call.requestRows.compute();
    }
    ReadPlan readPlan = plan.readPlan;
    List<ViewDecoder> decoders = new ArrayList<>();
    List<LoggedRead.View> views = new ArrayList<>();
    for (int group = 0; group < plan.decoders.length; group++) {
      boolean isRequest = group >= readPlan.groups.length;
      for (ViewDecoder decoder : plan.decoders[group]) {
        if (isRequest || readPlan.groups[group].fixedKey() == null) {
          int bindingIndex =
              isRequest
                  ? readPlan.manifest.views().size()
                      + readPlan.requests[group - readPlan.groups.length].bindingIndex
                  : readPlan.groups[group].bindingIndexes()[decoder.indexInGroup];
          decoders.add(decoder);
          views.add(
              new LoggedRead.View(
                  bindingIndex,
                  decoder.name.number(),
                  decoder.layout.getTag(),
                  HexFormat.of().formatHex(selectFeatures(decoder, isRequest).toByteArray())));
        }
      }
    }
    return new LoggedRead(
        call.requestId,
        call.clusterTimeMicros == FeatureVector.NO_EVENT_TIME
            ? endNanos / 1000 + call.clusterTimeOffsetMicros
            : call.clusterTimeMicros,
        (endNanos - call.startNanos) / 1000,
        call.epoch,
        views,
        readPlan.requestFields.stream().map(RequestField::name).toList(),
        IntStream.range(0, call.vectorCount)
            .mapToObj(vector -> convertVector(decoders, vector))
            .toList());
  }

  private BitSet selectFeatures(ViewDecoder decoder, boolean isRequest) {
    BitSet features = BitSet.valueOf(decoder.featureMask);
    if (isRequest) {
      IntStream.range(0, plan.featureDecoders.length)
          .filter(feature -> plan.featureDecoders[feature].equals(decoder))
          .forEach(feature -> features.set(plan.featureColumns[feature]));
    } else if (features.isEmpty()) {
      features.set(0, decoder.layout.getColumnCount());
    }
    return features;
  }

  private LoggedRead.Vector convertVector(List<ViewDecoder> decoders, int vector) {
    RequestRows computed = call.requestRows;
    List<LoggedRead.Row> rows = new ArrayList<>(decoders.size());
    for (ViewDecoder decoder : decoders) {
      KeyLookup lookup =
          (computed == null ? call.lookupsByVector : computed.lookupsByVector)
              [decoder.groupIndex * call.vectorCount + vector];
      int rowIndex = lookup.firstRowIndex + decoder.indexInGroup;
      int offset = (computed == null ? call.rowOffsets : computed.rowOffsets)[rowIndex];
      byte[] reply = Objects.requireNonNull(lookup.reply);
      byte[] key =
          decoder.groupIndex >= plan.readPlan.groups.length
              ? NO_BYTES
              : lookup.key == null ? KeyCodec.encodeInt64(lookup.int64Key) : lookup.key;
      rows.add(
          new LoggedRead.Row(
              key,
              FeatureStatus.values()[
                  (computed == null ? rowStatuses : computed.rowStatuses)[rowIndex]],
              offset == ReadCall.NO_ROW || RowHeader.isTombstone(reply, offset)
                  ? NO_BYTES
                  : Arrays.copyOfRange(
                      reply, offset, offset + decoder.getRowLength(reply, offset))));
    }
    return new LoggedRead.Vector(
        rows,
        IntStream.range(0, plan.readPlan.requestFields.size())
            .mapToObj(field -> call.requestValues[field * call.vectorCount + vector])
            .toList());
  }
}
