package dev.genlock.gateway.grpc;

import com.google.protobuf.UnsafeByteOperations;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.gateway.read.Explanation;
import dev.genlock.gateway.v1.DescribeReaderResponse;
import dev.genlock.gateway.v1.GetVectorsResponse;
import dev.genlock.gateway.v1.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one reader's responses. Features of one type share a buffer, so that the cost of
 * decoding a response depends on the number of types and not of features. Immutable.
 */
final class VectorPacker {
  private static final int MAX_VARIABLE_SIZE = 128 << 20;

  private final Map<ValueType, List<Integer>> featureIndexesByType = new LinkedHashMap<>();
  private final List<Integer> firstFeatureOfEachView = new ArrayList<>();
  private final List<DescribeReaderResponse.Feature> descriptions = new ArrayList<>();

  VectorPacker(List<FeatureInfo> features) {
    List<List<?>> views = new ArrayList<>();
    for (int index = 0; index < features.size(); index++) {
      FeatureInfo feature = features.get(index);
      featureIndexesByType.computeIfAbsent(feature.type(), _ -> new ArrayList<>()).add(index);
      List<?> view = Arrays.asList(feature.alias(), feature.view());
      if (!views.contains(view)) {
        views.add(view);
        firstFeatureOfEachView.add(index);
      }
      descriptions.add(
          DescribeReaderResponse.Feature.newBuilder()
              .setName(feature.toString())
              .setType(feature.type().getTypeName())
              .setViewIndex(views.indexOf(view))
              .build());
    }
  }

  List<DescribeReaderResponse.Feature> getDescriptions() {
    return descriptions;
  }

  /** {@code addMemory} reserves heap for strings, bytes and lists, or throws. */
  GetVectorsResponse.Builder pack(FeatureBatch batch, LongConsumer addMemory) {
    GetVectorsResponse.Builder response =
        GetVectorsResponse.newBuilder().setEpoch(batch.getEpoch());
    int vectorCount = batch.getVectorCount();
    byte[] statuses = new byte[batch.getFeatureCount() * vectorCount];
    byte[][] dataByFeature = new byte[batch.getFeatureCount()][];
    int[] dataOffsets = new int[batch.getFeatureCount()];
    featureIndexesByType.forEach(
        (type, features) -> {
          int columnSize = vectorCount * type.getFixedWidth();
          byte[] data = createPlaceholders(type, features.size() * columnSize);
          for (int position = 0; position < features.size(); position++) {
            dataByFeature[features.get(position)] = data;
            dataOffsets[features.get(position)] = position * columnSize;
          }
        });
    batch.copyColumns(statuses, dataByFeature, dataOffsets);
    featureIndexesByType.forEach(
        (type, features) ->
            response.addValues(
                type.isFixedWidth()
                    ? Values.newBuilder()
                        .setType(type.getTypeName())
                        .setData(
                            UnsafeByteOperations.unsafeWrap(dataByFeature[features.getFirst()]))
                        .build()
                    : packVariableLength(batch, type, features, addMemory)));
    // The wire numbers start at 1, so that a zero byte is never PRESENT.
    for (int index = 0; index < statuses.length; index++) {
      statuses[index]++;
    }
    byte[] eventTimes = new byte[firstFeatureOfEachView.size() * vectorCount * Long.BYTES];
    int offset = 0;
    for (int feature : firstFeatureOfEachView) {
      response.addGenerations(batch.getGeneration(feature));
      for (int vector = 0; vector < vectorCount; vector++, offset += Long.BYTES) {
        LittleEndian.putLong(
            eventTimes, offset, batch.getVector(vector).getEventTimeMicros(feature));
      }
    }
    return response
        .setStatuses(UnsafeByteOperations.unsafeWrap(statuses))
        .setEventTimes(UnsafeByteOperations.unsafeWrap(eventTimes));
  }

  static void packExplanations(
      List<List<@Nullable Explanation>> vectors, GetVectorsResponse.Builder response) {
    for (int vector = 0; vector < vectors.size(); vector++) {
      for (int feature = 0; feature < vectors.get(vector).size(); feature++) {
        Explanation explanation = vectors.get(vector).get(feature);
        if (explanation != null) {
          response
              .addExplanationsBuilder()
              .setVectorIndex(vector)
              .setFeatureIndex(feature)
              .setReason(explanation.reason().name())
              .setMessage(explanation.message());
        }
      }
    }
  }

  private static byte[] createPlaceholders(ValueType type, int size) {
    byte[] data = new byte[size];
    if (type == ValueType.FLOAT32) {
      for (int offset = 0; offset < size; offset += Float.BYTES) {
        LittleEndian.putInt(data, offset, Float.floatToIntBits(Float.NaN));
      }
    } else if (type == ValueType.FLOAT64) {
      for (int offset = 0; offset < size; offset += Double.BYTES) {
        LittleEndian.putLong(data, offset, Double.doubleToLongBits(Double.NaN));
      }
    }
    return data;
  }

  private static Values packVariableLength(
      FeatureBatch batch, ValueType type, List<Integer> features, LongConsumer addMemory) {
    ValuesWriter writer = new ValuesWriter(type, addMemory);
    for (int feature : features) {
      for (int index = 0; index < batch.getVectorCount(); index++) {
        FeatureVector vector = batch.getVector(index);
        writer.append(
            type == ValueType.LIST_FLOAT32 && vector.isPresent(feature)
                ? vector.getFloats(feature)
                : vector.getValue(feature));
        if (writer.getSize() > MAX_VARIABLE_SIZE) {
          throw GenlockException.limitExceeded(
              "the values of type %s exceed %d bytes; request fewer than %d entities"
                  .formatted(type, MAX_VARIABLE_SIZE, batch.getVectorCount()));
        }
      }
    }
    return writer.build();
  }
}
