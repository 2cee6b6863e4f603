package dev.genlock.gateway.api;

import static dev.genlock.gateway.read.JsonOutput.encodeFragment;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.gateway.read.Explanation;
import dev.genlock.gateway.read.JsonOutput;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes a {@link FeatureBatch} as the reply of /v1/vectors. Thread-safe. */
final class VectorJson {
  private static final int ESTIMATED_VALUE_SIZE = 56;
  private static final byte[] EPOCH = encodeFragment("{'epoch':");
  private static final byte[] FEATURES = encodeFragment(",'features':[");
  private static final byte[] ALIAS = encodeFragment("'alias':");
  private static final byte[] VIEW = encodeFragment("'view':");
  private static final byte[] NAME = encodeFragment(",'name':");
  private static final byte[] GENERATION = encodeFragment(",'generation':");
  private static final byte[] VECTORS = encodeFragment("],'vectors':[");
  private static final byte[] VALUES = encodeFragment("{'values':[");
  private static final byte[] STATUSES = encodeFragment("],'statuses':[");
  private static final byte[] EVENT_TIMES = encodeFragment("],'event_times':[");
  private static final byte[] EXPLANATIONS = encodeFragment("],'explanations':");
  private static final byte[] END = encodeFragment("]}");
  private static final byte[][] STATUS_NAMES =
      Arrays.stream(FeatureStatus.values())
          .map(status -> encodeFragment("'" + status + "'"))
          .toArray(byte[][]::new);

  /** For each reader's list of features, the description of each up to its generation number. */
  private final LoadingCache<List<FeatureInfo>, byte[][]> descriptions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(list -> list.stream().map(VectorJson::describeFeature).toArray(byte[][]::new));

  private static byte[] describeFeature(FeatureInfo feature) {
    JsonOutput json = new JsonOutput(JsonOutput.Dialect.GENLOCK, 0).writeSymbol('{');
    if (feature.alias() != null) {
      json.writeFragment(ALIAS).writeString(feature.alias()).writeSymbol(',');
    }
    json.writeFragment(VIEW).writeString(feature.view());
    json.writeFragment(NAME).writeString(feature.name());
    return json.writeFragment(GENERATION).toByteArray();
  }

  byte[] encode(
      FeatureBatch batch,
      @Nullable List<List<@Nullable Explanation>> explanations,
      LongConsumer addMemory) {
    JsonOutput json =
        new JsonOutput(
            JsonOutput.Dialect.GENLOCK,
            (batch.getVectorCount() + 1) * batch.getFeatureCount() * ESTIMATED_VALUE_SIZE,
            addMemory);
    json.writeFragment(EPOCH).writeLong(batch.getEpoch()).writeFragment(FEATURES);
    byte[][] features = descriptions.get(batch.getFeatures());
    for (int i = 0; i < features.length; i++) {
      json.writeSeparator(i).writeFragment(features[i]);
      json.writeLong(batch.getGeneration(i)).writeSymbol('}');
    }
    json.writeFragment(VECTORS);
    for (int i = 0; i < batch.getVectorCount(); i++) {
      writeVector(json.writeSeparator(i), batch.getVector(i));
      if (explanations == null) {
        json.writeFragment(END);
      } else {
        json.writeFragment(EXPLANATIONS)
            .writeFragment(JsonCodec.getMapper().writeValueAsBytes(explanations.get(i)))
            .writeSymbol('}');
      }
    }
    return json.writeFragment(END).toByteArray();
  }

  private static void writeVector(JsonOutput json, FeatureVector vector) {
    json.writeFragment(VALUES);
    for (int i = 0; i < vector.getFeatureCount(); i++) {
      json.writeSeparator(i).writeValue(vector.getValue(i));
    }
    json.writeFragment(STATUSES);
    for (int i = 0; i < vector.getFeatureCount(); i++) {
      json.writeSeparator(i).writeFragment(STATUS_NAMES[vector.getStatus(i).ordinal()]);
    }
    writeEventTimes(json.writeFragment(EVENT_TIMES), vector);
  }

  /** Adjacent features usually come from one row, so its time is formatted once. */
  private static void writeEventTimes(JsonOutput json, FeatureVector vector) {
    long formattedMicros = FeatureVector.NO_EVENT_TIME;
    int start = 0;
    int end = 0;
    for (int i = 0; i < vector.getFeatureCount(); i++) {
      long micros = vector.getEventTimeMicros(i);
      json.writeSeparator(i);
      if (micros == FeatureVector.NO_EVENT_TIME) {
        json.writeValue(null);
      } else if (micros == formattedMicros) {
        json.repeatRange(start, end);
      } else {
        formattedMicros = micros;
        start = json.getSize();
        json.writeTime(micros);
        end = json.getSize();
      }
    }
  }
}
