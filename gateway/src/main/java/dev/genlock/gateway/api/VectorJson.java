package dev.genlock.gateway.api;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.read.ReadLimits;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** Writes a {@link FeatureBatch} as JSON token by token, without building a tree. */
final class VectorJson {
  private static final int ESTIMATED_VALUE_SIZE = 56;
  private static final List<SerializedString> STATUS_NAMES =
      Arrays.stream(FeatureStatus.values())
          .map(status -> new SerializedString(status.name()))
          .toList();

  private VectorJson() {}

  static byte[] encode(FeatureBatch batch) {
    int estimatedSize =
        (batch.getVectorCount() + 1) * batch.getFeatureCount() * ESTIMATED_VALUE_SIZE;
    ByteArrayOutputStream output = new ByteArrayOutputStream(estimatedSize);
    try (JsonGenerator json = JsonCodec.getMapper().createGenerator(output)) {
      json.writeStartObject().writeNumberProperty("epoch", batch.getEpoch());
      writeFeatures(json, batch);
      json.writeArrayPropertyStart("vectors");
      for (int i = 0; i < batch.getVectorCount(); i++) {
        writeVector(json, batch.getVector(i));
        ReadLimits.checkReplySize(output.size());
      }
      json.writeEndArray().writeEndObject();
    }
    return output.toByteArray();
  }

  private static void writeFeatures(JsonGenerator json, FeatureBatch batch) {
    json.writeArrayPropertyStart("features");
    for (int i = 0; i < batch.getFeatureCount(); i++) {
      FeatureInfo feature = batch.getFeatures().get(i);
      json.writeStartObject();
      if (feature.alias() != null) {
        json.writeStringProperty("alias", feature.alias());
      }
      json.writeStringProperty("view", feature.view())
          .writeStringProperty("name", feature.name())
          .writeNumberProperty("generation", batch.getGeneration(i))
          .writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeVector(JsonGenerator json, FeatureVector vector) {
    int featureCount = vector.getFeatureCount();
    json.writeStartObject().writeArrayPropertyStart("values");
    for (int i = 0; i < featureCount; i++) {
      writeValue(json, vector.getValue(i));
    }
    json.writeEndArray().writeArrayPropertyStart("statuses");
    for (int i = 0; i < featureCount; i++) {
      json.writeString(STATUS_NAMES.get(vector.getStatus(i).ordinal()));
    }
    json.writeEndArray().writeArrayPropertyStart("event_times");
    // Adjacent features usually come from one row, so its time is formatted once.
    long previousMicros = FeatureVector.NO_EVENT_TIME;
    SerializableString text = null;
    for (int i = 0; i < featureCount; i++) {
      long micros = vector.getEventTimeMicros(i);
      if (micros != previousMicros) {
        previousMicros = micros;
        text =
            micros == FeatureVector.NO_EVENT_TIME
                ? null
                : new SerializedString(Timestamps.format(micros));
      }
      if (text == null) {
        json.writeNull();
      } else {
        json.writeString(text);
      }
    }
    json.writeEndArray().writeEndObject();
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case null -> json.writeNull();
      case Float number -> json.writeNumber(number);
      case Double number -> json.writeNumber(number);
      case Number integer -> json.writeNumber(integer.longValue());
      case Boolean flag -> json.writeBoolean(flag);
      case String text -> json.writeString(text);
      case byte[] bytes -> json.writeBinary(bytes);
      case Instant time -> json.writeString(time.toString());
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> writeValue(json, element));
        json.writeEndArray();
      }
      default -> throw new IllegalArgumentException("unexpected value of " + value.getClass());
    }
  }
}
