package dev.genlock.gateway.feast;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.read.ReadLimits;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the response of /get-online-features. */
final class FeastJson {
  private static final String NO_EVENT_TIME = Timestamps.format(0);

  private FeastJson() {}

  static byte[] encode(FeastRead read, FeatureBatch batch, boolean includeVersions) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonCodec.getMapper().createGenerator(output)) {
      json.writeStartObject().writeNumberProperty("epoch", batch.getEpoch());
      json.writeObjectPropertyStart("metadata").writeArrayPropertyStart("feature_names");
      read.getEchoedKeys().keySet().forEach(json::writeString);
      read.getFeatureNames().forEach(json::writeString);
      json.writeEndArray();
      if (includeVersions) {
        json.writeArrayPropertyStart("feature_view_metadata");
        FeastRead.getGenerations(batch)
            .forEach(
                (view, generation) ->
                    json.writeStartObject()
                        .writeStringProperty("name", view)
                        .writeNumberProperty("version", generation)
                        .writeEndObject());
        json.writeEndArray();
      }
      json.writeEndObject().writeArrayPropertyStart("results");
      for (List<?> keys : read.getEchoedKeys().values()) {
        json.writeStartObject().writeArrayPropertyStart("values");
        keys.forEach(key -> writeValue(json, key));
        json.writeEndArray().writeArrayPropertyStart("statuses");
        keys.forEach(key -> json.writeString("PRESENT"));
        json.writeEndArray().writeArrayPropertyStart("event_timestamps");
        keys.forEach(key -> json.writeString(NO_EVENT_TIME));
        json.writeEndArray().writeEndObject();
      }
      for (int feature = 0; feature < batch.getFeatureCount(); feature++) {
        writeColumn(json, batch, feature, output);
      }
      json.writeEndArray().writeEndObject();
    }
    return output.toByteArray();
  }

  private static void writeColumn(
      JsonGenerator json, FeatureBatch batch, int feature, ByteArrayOutputStream output) {
    json.writeStartObject().writeNumberProperty("generation", batch.getGeneration(feature));
    json.writeArrayPropertyStart("values");
    for (int i = 0; i < batch.getVectorCount(); i++) {
      writeValue(json, batch.getVector(i).getValue(feature));
      ReadLimits.checkReplySize(output.size());
    }
    json.writeEndArray().writeArrayPropertyStart("statuses");
    for (int i = 0; i < batch.getVectorCount(); i++) {
      json.writeString(FeastRead.convertStatus(batch.getVector(i).getStatus(feature)).name());
    }
    json.writeEndArray().writeArrayPropertyStart("event_timestamps");
    for (int i = 0; i < batch.getVectorCount(); i++) {
      long micros = batch.getVector(i).getEventTimeMicros(feature);
      json.writeString(
          micros == FeatureVector.NO_EVENT_TIME ? NO_EVENT_TIME : Timestamps.format(micros));
    }
    json.writeEndArray().writeEndObject();
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case Float number -> json.writeNumber(number.doubleValue());
      case Instant time -> json.writeNumber(time.getEpochSecond());
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> writeValue(json, element));
        json.writeEndArray();
      }
      case null, default -> json.writePOJO(value);
    }
  }
}
