package dev.genlock.gateway.read;

import static dev.genlock.core.error.GenlockException.formatValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.KeyBatch;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Timestamps;
import dev.genlock.gateway.read.Explanation.Reason;
import dev.genlock.protocol.serving.ClientReply;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Explains the missing values of one read. It shows only the source columns that a missing feature
 * reads. It waits for the cluster, so it must not run on an event loop.
 */
public final class Explainer {
  private static final int MAX_ENTITY_COUNT = 100;
  private static final int MAX_VALUE_LENGTH = 200;

  /** Covers a source row, and one of its values both decoded and as JSON. */
  private static final long HEAP_BYTES_PER_ROW_BYTE = 16;

  private final GenlockClient client;
  private final FeatureReader reader;
  private final KeyBatch keys;
  private final LongConsumer addMemory;
  private final Map<GenerationName, ViewGeneration> views = new HashMap<>();
  private final Map<Integer, RequestExplainer> requestExplainers = new HashMap<>();
  private final Map<Integer, RowLayout> sourceLayouts = new HashMap<>();

  /** At most one source row, of the current entity, by the index of its binding in the manifest. */
  private final Map<Integer, ClientReply.Inputs> inputsByBinding = new HashMap<>();

  private int maxRowLength;

  /** {@code addMemory} reserves heap for the messages, or throws. */
  public Explainer(
      GenlockClient client, FeatureReader reader, KeyBatch keys, LongConsumer addMemory) {
    if (keys.getVectorCount() > MAX_ENTITY_COUNT) {
      throw GenlockException.limitExceeded(
          "a read with explain has %d entities; the limit is %d"
              .formatted(keys.getVectorCount(), MAX_ENTITY_COUNT));
    }
    this.client = client;
    this.reader = reader;
    this.keys = keys;
    this.addMemory = addMemory;
  }

  /** Returns a list for each vector, with null for each value that is present. */
  public List<List<@Nullable Explanation>> explainBatch(FeatureBatch batch) {
    long nowMicros = client.getClusterTimeMicros();
    List<Integer> bindingIndexes =
        reader.getFeatures().stream().map(this::getBindingIndex).toList();
    List<Integer> featuresByBinding =
        IntStream.range(0, bindingIndexes.size())
            .boxed()
            .sorted(Comparator.comparing(bindingIndexes::get))
            .toList();
    List<List<@Nullable Explanation>> vectors = new ArrayList<>();
    for (int index = 0; index < batch.getVectorCount(); index++) {
      inputsByBinding.clear();
      FeatureVector vector = batch.getVector(index);
      @Nullable Explanation[] explanations = new Explanation[vector.getFeatureCount()];
      for (int feature : featuresByBinding) {
        if (!vector.isPresent(feature)) {
          Explanation explanation = explainValue(vector, index, feature, nowMicros);
          addMemory.accept(4L * explanation.message().length());
          explanations[feature] = explanation;
        }
      }
      vectors.add(Arrays.asList(explanations));
    }
    if (System.nanoTime() - batch.getLeaseEndNanos() >= 0) {
      throw new GenlockException(
          ErrorCode.TIMEOUT, "explaining the read outlasted its lease; retry with fewer entities");
    }
    return vectors;
  }

  private Explanation explainValue(
      FeatureVector vector, int vectorIndex, int feature, long nowMicros) {
    FeatureInfo info = vector.getFeatures().get(feature);
    int requestIndex = findRequestBindingIndex(info);
    if (requestIndex >= 0) {

      return requestExplainers
          .computeIfAbsent(
              requestIndex, _ -> new RequestExplainer(reader.getManifest(), requestIndex))
          .explainValue(
              vector,
              feature,
              name -> keys.getRequestField(vectorIndex, name),
              bindingIndex -> formatKey(bindingIndex, vectorIndex));
    }
    ViewGeneration view =
        views.computeIfAbsent(
            new GenerationName(info.view(), vector.getGeneration(feature)),
            name -> client.getAdminClient().getView(name.name(), name.number()));
    FeatureStatus status = vector.getStatus(feature);
    if (status == FeatureStatus.NOT_FOUND) {
      return explainAbsence(view.definition().source(), vector.getDeletionTimeMicros(feature));
    } else if (status == FeatureStatus.STALE) {
      return explainAge(view.definition(), vector.getEventTimeMicros(feature), nowMicros);
    }
    int featureIndex = view.definition().findFeatureIndex(info.name());
    FeatureDefinition definition = view.definition().features().get(featureIndex);
    if (view.definition().isAggregate()) {
      String key = formatKey(getBindingIndex(info), vectorIndex);
      return explainAggregate(view.definition(), definition, status, key);
    }
    if (definition.expression() == null && status == FeatureStatus.NULL) {
      return new Explanation(Reason.NULL, "column " + info.name() + " is null", null);
    }
    ClientReply.Inputs inputs = fetchInputs(view, getBindingIndex(info), vectorIndex);
    return explainExpression(
        Objects.requireNonNullElse(definition.expression(), info.name()),
        status,
        formatInputs(view, featureIndex, inputs, vector.getEventTimeMicros(feature)));
  }

  /** Explains a status other than STALE. It shows no event. */
  static Explanation explainAggregate(
      ViewDefinition view, FeatureDefinition feature, FeatureStatus status, String key) {
    Map<String, String> fields = feature.toCanonicalAggregation();
    String window = "the window of " + fields.get("window");
    return switch (status) {
      case INCOMPLETE ->
          new Explanation(
              Reason.INCOMPLETE,
              "%s starts before the history of source %s, or overlaps a gap; 'genlock status' shows which"
                  .formatted(window, Names.removeGroupingSuffix(view.source().name())),
              null);
      case NULL -> new Explanation(Reason.NULL, "no event in " + window + " has an input", null);
      default ->
          new Explanation(
              Reason.EXPRESSION_FAILED,
              "%s in %s of key %s, or the expression or filter failed on an event or gave NaN"
                  .formatted(describeLimit(feature.requireAggregation().function()), window, key),
              null);
    };
  }

  private static String describeLimit(AggregateFunction function) {
    return function.limitsTileValues()
        ? "%s exceeds its limit of %d distinct values per step"
            .formatted(function, AggregateFunction.MAX_TILE_VALUE_COUNT)
        : "an input or the result of %s is out of range".formatted(function);
  }

  static Explanation explainExpression(String expression, FeatureStatus status, String inputs) {
    return new Explanation(
        status == FeatureStatus.NULL ? Reason.NULL : Reason.EXPRESSION_FAILED,
        "the expression `%s` %s%s"
            .formatted(expression, status == FeatureStatus.NULL ? "is null" : "failed", inputs),
        null);
  }

  private int findRequestBindingIndex(FeatureInfo info) {
    return reader
        .getManifest()
        .findRequestBindingIndex(new ManifestFeature(info.alias(), info.view(), info.name()));
  }

  /** Returns -1 for a feature of a request view. */
  private int getBindingIndex(FeatureInfo info) {
    return findRequestBindingIndex(info) >= 0
        ? -1
        : reader
            .getManifest()
            .getBindingIndex(new ManifestFeature(info.alias(), info.view(), info.name()));
  }

  private ClientReply.Inputs fetchInputs(ViewGeneration view, int bindingIndex, int vectorIndex) {
    ClientReply.Inputs inputs = inputsByBinding.get(bindingIndex);
    if (inputs == null) {
      inputsByBinding.clear();
      inputs = client.getBulkClient().readInputs(view, encodeKey(bindingIndex, vectorIndex));
      byte[] row = inputs.row();
      if (row != null && row.length > maxRowLength) {
        addMemory.accept(HEAP_BYTES_PER_ROW_BYTE * (row.length - maxRowLength));
        maxRowLength = row.length;
      }
      inputsByBinding.put(bindingIndex, inputs);
    }
    return inputs;
  }

  private static Explanation explainAbsence(SourceDefinition source, long deletionMicros) {
    if (deletionMicros != FeatureVector.NO_EVENT_TIME) {
      return new Explanation(
          Reason.DELETED, "the row was deleted at " + Timestamps.format(deletionMicros), null);
    }
    return new Explanation(
        Reason.NO_ROW,
        "source %s has no row for the key%s"
            .formatted(
                source.name(),
                source.retention() == null
                    ? ""
                    : " within its retention of " + Durations.format(source.retention())),
        null);
  }

  static Explanation explainAge(ViewDefinition view, long eventMicros, long nowMicros) {
    Duration limit = Objects.requireNonNull(view.maxStaleness());
    Duration age = Duration.of(nowMicros - eventMicros, ChronoUnit.MICROS);
    Duration excess = age.compareTo(limit) > 0 ? age.minus(limit) : Duration.ZERO;
    return new Explanation(
        Reason.TOO_OLD,
        "the %s of %s is too old by %s; max_staleness is %s"
            .formatted(
                view.isAggregate() ? "watermark" : "row",
                Timestamps.format(eventMicros),
                formatAge(excess),
                Durations.format(limit)),
        excess.toMillis() / 1e3);
  }

  private static String formatAge(Duration age) {
    if (age.toDays() > 0) {
      return age.toDays() + "d " + age.toHoursPart() + "h";
    } else if (age.toHours() > 0) {
      return age.toHours() + "h " + age.toMinutesPart() + "m";
    }
    return age.toMinutes() > 0
        ? age.toMinutes() + "m " + age.toSecondsPart() + "s"
        : age.toMillis() / 1e3 + "s";
  }

  private byte[] encodeKey(int bindingIndex, int vectorIndex) {
    Map<String, Object> values = new HashMap<>();
    for (int column = 0; column < reader.getKeyColumns().size(); column++) {
      values.put(reader.getKeyColumns().get(column).name(), keys.getValue(vectorIndex, column));
    }
    return createKeyCodec(bindingIndex).encode(values);
  }

  private KeyCodec createKeyCodec(int bindingIndex) {
    ViewBinding binding = reader.getManifest().views().get(bindingIndex);
    return KeyCodec.of(binding.getEntities(), binding.keyFields());
  }

  private String formatKey(int bindingIndex, int vectorIndex) {
    byte[] key = encodeKey(bindingIndex, vectorIndex);
    return GenlockException.formatValue(createKeyCodec(bindingIndex).decode(key, 0, key.length));
  }

  private String formatInputs(
      ViewGeneration view, int featureIndex, ClientReply.Inputs inputs, long eventMicros) {
    byte[] row = inputs.row();
    if (row == null
        || RowHeader.isTombstone(row, 0)
        || RowHeader.getEventTimeMicros(row, 0) != eventMicros) {
      return " on a row that has been replaced since";
    }
    RowLayout layout =
        sourceLayouts.computeIfAbsent(
            view.sourceId(), _ -> RowLayout.of(view.definition().source()));
    StringJoiner text = new StringJoiner(", ", " with ", "").setEmptyValue("");
    for (int column : inputs.columnsByFeature().get(featureIndex)) {
      text.add(layout.getName(column) + " = " + formatValue(layout.getValue(row, 0, column)));
    }
    return text.toString();
  }

  /** Returns the start of the JSON of {@code value}. */
  static String formatValue(@Nullable Object value) {
    JsonOutput json = new JsonOutput(JsonOutput.Dialect.GENLOCK, 0);
    json.writeValue(value);
    String text = new String(json.toByteArray(), UTF_8);
    return text.codePointCount(0, text.length()) > MAX_VALUE_LENGTH
        ? text.substring(0, text.offsetByCodePoints(0, MAX_VALUE_LENGTH)) + "..."
        : text;
  }
}
