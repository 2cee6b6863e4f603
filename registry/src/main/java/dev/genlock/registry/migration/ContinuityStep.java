package dev.genlock.registry.migration;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;
import static dev.genlock.registry.migration.Release3Gaps.getIntervals;
import static dev.genlock.registry.migration.Release3Gaps.getLong;

import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.protocol.migration.ImageConversion;
import dev.genlock.registry.catalog.continuity.Baseline;
import dev.genlock.registry.catalog.continuity.InputInterval;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.Pushes;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts the progress of source generations into stated intervals. Every gap becomes the
 * generation's loss, which no writer can end. Every input that had not ended, a Kafka topic or else
 * a writer, keeps its watermark, and starts no later than the baseline.
 */
final class ContinuityStep implements CatalogStep {
  private static final String CAUSE = "its writer had stated no earlier start before the upgrade";

  @Override
  public void convertCatalog(ObjectNode catalog, ObjectNode image, long timeMicros) {
    List<ObjectNode> sources = ImageConversion.listRows(image, "sources");
    JsonNode oldProgress = catalog.get("progress");
    ObjectNode progress = catalog.putObject("progress");
    ObjectNode writers = catalog.putObject("writers");
    ObjectNode partitions = catalog.putObject("partitions");
    for (ObjectNode source : sources) {
      int id = source.get("id").asInt();
      JsonNode old = oldProgress.get(Integer.toString(id));
      SourceProgress converted = convertProgress(old, source, sources, oldProgress);
      progress.set(Integer.toString(id), MessageCodec.encodeTree(converted));
      partitions.set(
          Integer.toString(id),
          MessageCodec.encodeTree(collectPartitions(old, source, sources, oldProgress)));
      for (JsonNode writer : old.get("writers")) {
        WriterState state = convertWriter(writer, source.get("number").asInt(), old, converted);
        writers.set(CatalogState.createWriterKey(id, state.name()), MessageCodec.encodeTree(state));
      }
    }
    for (JsonNode history : catalog.path("dataHistories")) {
      for (JsonNode version : history.get("versions")) {
        if (version.get("archive") instanceof ObjectNode archive) {
          archive.set(
              "baseline", MessageCodec.encodeTree(convertBaseline(archive.remove("proofs"))));
        }
      }
    }
    if (catalog.get("restore") instanceof ObjectNode restore) {
      restore.remove(List.of("pendingWriters", "gapEpoch"));
    }
  }

  private static SourceProgress convertProgress(
      JsonNode old, JsonNode source, List<ObjectNode> sources, JsonNode oldProgress) {
    JsonNode deliveries = old.get("deliveries");
    JsonNode maxLag = source.get("definition").get("maxLag");
    long maxLagMicros =
        maxLag.isNull()
            ? Long.MAX_VALUE
            : TimeUnit.MICROSECONDS.convert(MessageCodec.decodeTree(maxLag, Duration.class));
    Set<Integer> comparedNumbers =
        sources.stream()
            .filter(
                other ->
                    other.get("keyspaceId").equals(source.get("keyspaceId"))
                        && other
                            .get("definition")
                            .get("name")
                            .equals(source.get("definition").get("name")))
            .map(other -> other.get("number").asInt())
            .collect(Collectors.toSet());
    Baseline baseline = convertBaseline(old);
    List<Interval> covered = getIntervals(old, "covered");
    SortedMap<String, InputInterval> inputs = new TreeMap<>();
    listRequiredInputs(old).stream()
        .collect(Collectors.groupingBy(ContinuityStep::getInputName))
        .forEach((name, parts) -> inputs.put(name, convertInterval(parts, baseline)));
    int number = source.get("number").asInt();
    for (JsonNode writer : old.get("writers")) {
      if (writer.get("open").asBoolean()) {
        inputs.putIfAbsent(
            getInputName(writer, listInputs(old, writer, number)), InputInterval.UNSTARTED);
      }
    }
    // A feeder's session without a checkpoint may be the successor of an input that has ended.
    if (deliveries.get("inputs").isEmpty()
        || deliveries
            .get("inputs")
            .valueStream()
            .anyMatch(input -> input.get("ended").asBoolean())) {
      listDeliveringWriters(source, sources, oldProgress)
          .filter(writer -> writer.get("open").asBoolean() && !writer.hasNonNull("checkpoint"))
          .forEach(
              writer -> inputs.putIfAbsent(writer.get("name").asString(), InputInterval.UNSTARTED));
    }
    long firstWriteMicros = NONE;
    List<Interval> pushes = new ArrayList<>(getIntervals(old, "writtenCovered"));
    if (!covered.isEmpty()) {
      // Without a snapshot, the inputs keep their starts, by which a later load is judged.
      firstWriteMicros =
          inputs.values().stream()
              .mapToLong(InputInterval::sinceMicros)
              .reduce(covered.getFirst().startMicros(), Math::max);
    }
    // A replace load is in covered, but not in writtenCovered. It is a snapshot, and no push.
    boolean isWritten = !covered.isEmpty() && !pushes.isEmpty();
    if (isWritten) {
      long lastMicros = pushes.getLast().endMicros();
      long baselineMicros =
          baseline.snapshotMicros() != NONE
              ? baseline.snapshotMicros()
              : covered.getFirst().startMicros();
      pushes.add(new Interval(Math.min(baselineMicros, lastMicros), lastMicros));
    }
    long historyMicros = getLong(old, "historyMicros");
    return new SourceProgress(
        baseline,
        firstWriteMicros,
        NONE,
        Release3Gaps.findLastGap(old, maxLagMicros, comparedNumbers),
        getLong(deliveries, "retentionChangeMicros"),
        NONE,
        0,
        List.of(),
        historyMicros == 0 ? baseline.snapshotMicros() : historyMicros,
        getLong(deliveries, "directWriteMicros"),
        null,
        inputs,
        new Pushes(
            Interval.merge(pushes, maxLagMicros),
            maxLagMicros,
            getLong(deliveries, "pushMicros"),
            isWritten && inputs.values().stream().noneMatch(InputInterval::isStarted),
            null),
        null,
        null);
  }

  private static Baseline convertBaseline(JsonNode old) {
    return new Baseline(
        old.get("complete").asBoolean(),
        getLong(old, "snapshotMicros"),
        getLong(old, "newestEventMicros"));
  }

  /** A job that closes its session between runs has only ended inputs, so its last ones count. */
  private static List<JsonNode> listRequiredInputs(JsonNode old) {
    JsonNode deliveries = old.get("deliveries");
    List<JsonNode> inputs = deliveries.get("inputs").valueStream().toList();
    List<JsonNode> unended =
        inputs.stream().filter(input -> !input.get("ended").asBoolean()).toList();
    long lastMicros =
        getIntervals(old, "covered").stream().mapToLong(Interval::endMicros).max().orElse(NONE);
    return unended.isEmpty() && getLong(deliveries, "pushMicros") < lastMicros
        ? inputs.stream().filter(input -> getLong(input, "provenMicros") == lastMicros).toList()
        : unended;
  }

  /** Returns the interval that all {@code parts}, the partitions of one input, have reached. */
  private static InputInterval convertInterval(List<JsonNode> parts, Baseline baseline) {
    long sinceMicros = 0;
    long untilMicros = Long.MAX_VALUE;
    for (JsonNode part : parts) {
      sinceMicros =
          Math.max(
              sinceMicros,
              Math.max(Release3Gaps.getStartMicros(part), getLong(part, "deletesSinceMicros")));
      untilMicros = Math.min(untilMicros, getLong(part, "provenMicros"));
    }
    return new InputInterval(
        baseline.snapshotMicros() == NONE
            ? sinceMicros
            : Math.min(sinceMicros, baseline.snapshotMicros()),
        untilMicros,
        CAUSE);
  }

  private static WriterState convertWriter(
      JsonNode writer, int generation, JsonNode old, SourceProgress progress) {
    List<JsonNode> parts = listInputs(old, writer, generation);
    String input = getInputName(writer, parts);
    WriterState.Status closedStatus =
        progress.inputs().containsKey(input) ? WriterState.Status.CLOSED : WriterState.Status.ENDED;
    JsonNode saved = writer.get("checkpoint");
    boolean hasResumed =
        saved.path("token").equals(writer.get("token")) && !saved.get("positions").isEmpty();
    WriterState.Status openStatus =
        hasResumed ? WriterState.Status.READING : WriterState.Status.OPENED;
    WriterState.Checkpoint checkpoint = null;
    if (saved instanceof ObjectNode object) {
      ObjectNode converted = object.deepCopy();
      converted.remove(List.of("provenMicros", "createdTimeBases", "startPositions"));
      converted.set("earlierRejectedCount", writer.get("earlierRejectedCount"));
      checkpoint = MessageCodec.decodeTree(converted, WriterState.Checkpoint.class);
    }
    return new WriterState(
        writer.get("name").asString(),
        input,
        getLong(writer, "token"),
        writer.get("open").asBoolean() ? openStatus : closedStatus,
        getLong(writer, "openedMicros"),
        parts.isEmpty() || checkpoint == null
            ? InputInterval.UNSTARTED
            : convertInterval(parts, progress.baseline()),
        null,
        checkpoint,
        List.of(),
        0);
  }

  /** Returns the inputs that the last checkpoints of {@code writer} covered. */
  private static List<JsonNode> listInputs(JsonNode old, JsonNode writer, int generation) {
    return old.get("deliveries")
        .get("inputs")
        .valueStream()
        .filter(
            input ->
                input
                    .get("writers")
                    .valueStream()
                    .anyMatch(
                        id ->
                            id.get("name").equals(writer.get("name"))
                                && id.get("generation").asInt() == generation))
        .toList();
  }

  private static String getInputName(JsonNode writer, List<JsonNode> parts) {
    return parts.stream()
        .max(Comparator.comparingLong(part -> getLong(part, "checkpointMicros")))
        .map(ContinuityStep::getInputName)
        .orElse(writer.get("name").asString());
  }

  /** A Kafka partition has no writer, and is named TOPIC/TOPIC_ID/NUMBER. */
  static String getInputName(JsonNode input) {
    JsonNode id = input.get("id");
    return id.hasNonNull("writer")
        ? id.get("writer").asString()
        : id.get("partition").asString().split("/", 2)[0];
  }

  private static KnownPartitions collectPartitions(
      JsonNode old, JsonNode source, List<ObjectNode> sources, JsonNode oldProgress) {
    SortedMap<String, Long> positions = new TreeMap<>();
    for (JsonNode input : old.get("deliveries").get("inputs")) {
      if (!input.get("id").hasNonNull("writer")) {
        positions.put(
            input.get("id").get("partition").asString(),
            getLong(input.get("positions"), "nextPosition"));
      }
    }
    // The rows of a compacted topic were saved up to the bases, which precede their positions.
    listDeliveringWriters(source, sources, oldProgress)
        .flatMap(writer -> writer.path("checkpoint").path("createdTimeBases").valueStream())
        .filter(base -> getLong(base, "baseMicros") >= 0)
        .forEach(
            base ->
                positions.merge(
                    base.get("partition").asString(), getLong(base, "position"), Math::max));
    return new KnownPartitions(new TreeSet<>(), positions);
  }

  /** Returns the writers of {@code source} and of the generations that feed it. */
  private static Stream<JsonNode> listDeliveringWriters(
      JsonNode source, List<ObjectNode> sources, JsonNode oldProgress) {
    return sources.stream()
        .filter(
            other ->
                other.get("id").equals(source.get("id"))
                    || other.get("projectionIds").valueStream().anyMatch(source.get("id")::equals))
        .flatMap(other -> oldProgress.get(other.get("id").asString()).get("writers").valueStream());
  }
}
