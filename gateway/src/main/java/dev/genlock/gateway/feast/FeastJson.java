package dev.genlock.gateway.feast;

import static dev.genlock.gateway.read.JsonOutput.encodeFragment;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.gateway.read.JsonOutput;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/** Writes the response of /get-online-features. */
final class FeastJson {
  private static final int ESTIMATED_VALUE_SIZE = 64;
  private static final int ESTIMATED_COLUMN_SIZE = 128;
  private static final byte[] EPOCH = encodeFragment("{'epoch':");
  private static final byte[] NAMES = encodeFragment(",'metadata':{'feature_names':[");
  private static final byte[] VIEWS = encodeFragment("],'feature_view_metadata':[");
  private static final byte[] VIEW_NAME = encodeFragment("{'name':");
  private static final byte[] VIEW_VERSION = encodeFragment(",'version':");
  private static final byte[] RESULTS = encodeFragment("]},'results':[");
  private static final byte[] VALUES = encodeFragment("{'values':[");
  private static final byte[] STATUSES = encodeFragment("],'statuses':[");
  private static final byte[] EVENT_TIMES = encodeFragment("],'event_timestamps':[");
  private static final byte[] GENERATION = encodeFragment("],'generation':");
  private static final byte[] END = encodeFragment("]}");
  private static final byte[] NO_EVENT_TIME = encodeFragment("'1970-01-01T00:00:00Z'");
  private static final byte[][] STATUS_NAMES =
      Arrays.stream(FeatureStatus.values())
          .map(status -> encodeFragment("'" + FeastRead.convertStatus(status).name() + "'"))
          .toArray(byte[][]::new);

  private FeastJson() {}

  /** Returns {@code names} as the elements of a JSON array, without the brackets. */
  static byte[] encodeNames(List<String> names) {
    JsonOutput json = new JsonOutput(JsonOutput.Dialect.FEAST, 0);
    for (int i = 0; i < names.size(); i++) {
      json.writeSeparator(i).writeString(names.get(i));
    }
    return json.toByteArray();
  }

  static byte[] encode(
      FeastRead read,
      FeatureBatch batch,
      boolean includeVersions,
      JsonOutput.Dialect dialect,
      LongConsumer addMemory) {
    int columnCount = read.getEchoedKeys().size() + batch.getFeatureCount();
    JsonOutput json =
        new JsonOutput(
            dialect,
            columnCount * (ESTIMATED_COLUMN_SIZE + batch.getVectorCount() * ESTIMATED_VALUE_SIZE),
            addMemory);
    json.writeFragment(EPOCH).writeLong(batch.getEpoch()).writeFragment(NAMES);
    read.getEchoedKeys().keySet().forEach(name -> json.writeString(name).writeSymbol(','));
    json.writeFragment(read.getSelection().encodedNames());
    if (includeVersions) {
      writeVersions(json.writeFragment(VIEWS), batch);
    }
    json.writeFragment(RESULTS);
    read.getEchoedKeys().values().forEach(keys -> writeKeyColumn(json, keys));
    writeFeatureColumns(json, batch);
    return json.writeFragment(END).toByteArray();
  }

  private static void writeVersions(JsonOutput json, FeatureBatch batch) {
    int index = 0;
    for (Map.Entry<String, Integer> view : FeastRead.getGenerations(batch)) {
      json.writeSeparator(index++).writeFragment(VIEW_NAME).writeString(view.getKey());
      json.writeFragment(VIEW_VERSION).writeLong(view.getValue()).writeSymbol('}');
    }
  }

  private static void writeKeyColumn(JsonOutput json, List<?> keys) {
    json.writeFragment(VALUES);
    for (int i = 0; i < keys.size(); i++) {
      json.writeSeparator(i).writeValue(keys.get(i));
    }
    json.writeFragment(STATUSES);
    for (int i = 0; i < keys.size(); i++) {
      json.writeSeparator(i).writeFragment(STATUS_NAMES[FeatureStatus.PRESENT.ordinal()]);
    }
    json.writeFragment(EVENT_TIMES);
    for (int i = 0; i < keys.size(); i++) {
      json.writeSeparator(i).writeFragment(NO_EVENT_TIME);
    }
    json.writeFragment(END).writeSymbol(',');
  }

  /** Adjacent features of one view come from the same rows, so their times are formatted once. */
  private static void writeFeatureColumns(JsonOutput json, FeatureBatch batch) {
    List<FeatureInfo> features = batch.getFeatures();
    int timesStart = 0;
    int timesEnd = 0;
    for (int feature = 0; feature < features.size(); feature++) {
      writeValuesAndStatuses(json.writeSeparator(feature), batch, feature);
      json.writeFragment(EVENT_TIMES);
      if (feature > 0 && hasSameBinding(features.get(feature - 1), features.get(feature))) {
        json.repeatRange(timesStart, timesEnd);
      } else {
        timesStart = json.getSize();
        writeEventTimes(json, batch, feature);
        timesEnd = json.getSize();
      }
      json.writeFragment(GENERATION).writeLong(batch.getGeneration(feature)).writeSymbol('}');
    }
  }

  private static boolean hasSameBinding(FeatureInfo left, FeatureInfo right) {
    return left.view().equals(right.view()) && Objects.equals(left.alias(), right.alias());
  }

  private static void writeValuesAndStatuses(JsonOutput json, FeatureBatch batch, int feature) {
    json.writeFragment(VALUES);
    for (int i = 0; i < batch.getVectorCount(); i++) {
      json.writeSeparator(i).writeValue(batch.getVector(i).getValue(feature));
    }
    json.writeFragment(STATUSES);
    for (int i = 0; i < batch.getVectorCount(); i++) {
      json.writeSeparator(i);
      json.writeFragment(STATUS_NAMES[batch.getVector(i).getStatus(feature).ordinal()]);
    }
  }

  private static void writeEventTimes(JsonOutput json, FeatureBatch batch, int feature) {
    for (int i = 0; i < batch.getVectorCount(); i++) {
      long micros = batch.getVector(i).getEventTimeMicros(feature);
      json.writeSeparator(i).writeTime(micros == FeatureVector.NO_EVENT_TIME ? 0 : micros);
    }
  }
}
