package dev.genlock.registry.migration;

import static dev.genlock.core.error.RefusalReason.INPUT_NOT_STARTED;
import static dev.genlock.core.error.RefusalReason.SNAPSHOT_OUTDATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.migration.ImageConversion;
import dev.genlock.registry.catalog.continuity.Baseline;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.Pushes;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts states that release 0.3.0 reached in its own tests of the gate. Each line of the
 * resource has the progress of one source, and the lags and gaps that this release found in it.
 */
class ContinuityStepTest {
  private static final JsonMapper MAPPER = new JsonMapper();

  @Test
  void convertedGenerationIsRefusedExactlyIfRelease3RefusedIt() throws IOException {
    List<String> differences = new ArrayList<>();
    int refusalCount = 0;
    int passCount = 0;
    for (JsonNode state : readStates()) {
      JsonNode oldProgress = state.get("catalog").get("progress");
      for (ObjectNode row : convertState(state)) {
        SourceGeneration source = MessageCodec.decodeTree(row, SourceGeneration.class);
        JsonNode verdict = state.get("verdicts").get(Integer.toString(source.id()));
        SourceProgress progress = getProgress(state, source);
        List<Refusal> refusals =
            new Continuity(source, progress, List.of(), state.get("timeMicros").asLong())
                .listRefusals(null);
        // The shards still compare the keys, and a session's first checkpoint is only awaited.
        boolean wasRefused =
            !verdict.get("gaps").isEmpty()
                || verdict.get("removedRows").asBoolean()
                || verdict
                    .get("lags")
                    .valueStream()
                    .anyMatch(lag -> !lag.asString().contains("holds rows that it missed"));
        boolean mayBeRefused =
            wasRefused
                || !verdict.get("lags").isEmpty()
                || refusals.stream().allMatch(refusal -> refusal.reason() == INPUT_NOT_STARTED);
        // Release 0.3.0 dated a replace load by its seal. Its as-of time now judges it.
        mayBeRefused |=
            oldProgress.get(Integer.toString(source.id())).path("writtenCovered").isEmpty()
                && refusals.stream().allMatch(refusal -> refusal.reason() == SNAPSHOT_OUTDATED);
        if (refusals.isEmpty() ? wasRefused : !mayBeRefused) {
          differences.add(
              "%s, generation %d: %s became %s"
                  .formatted(state.get("test"), source.number(), verdict, refusals));
        }
        refusalCount += wasRefused ? 1 : 0;
        passCount += wasRefused ? 0 : 1;
      }
    }

    assertThat(differences).isEmpty();
    assertThat(List.of(refusalCount, passCount)).allMatch(count -> count > 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackToDataWithoutASnapshotPrintsNoRemedyDated1970(boolean removesMaxLag)
      throws IOException {
    List<String> messages = new ArrayList<>();
    for (JsonNode state : readStates()) {
      if (removesMaxLag) {
        ImageConversion.listRows(state.get("image").asObject(), "sources")
            .forEach(row -> row.get("definition").asObject().putNull("maxLag"));
      }
      long nowMicros = state.get("timeMicros").asLong();
      for (ObjectNode row : convertState(state)) {
        SourceGeneration source = MessageCodec.decodeTree(row, SourceGeneration.class);
        ProgressEditor editor = new ProgressEditor(source, getProgress(state, source), nowMicros);
        editor.restoreBaseline(new Baseline(true, SourceProgress.NONE, SourceProgress.NONE));
        new Continuity(source, editor.toProgress(), List.of(), nowMicros)
            .listRefusals(null)
            .forEach(refusal -> messages.add(state.get("test") + ": " + refusal.message()));
      }
    }

    assertThat(messages).filteredOn(message -> message.contains("--until 1970")).isEmpty();
    assertThat(messages).anyMatch(message -> message.contains("--until 20"));
  }

  @Test
  void replaceLoadsBecomeNoPushes() throws IOException {
    int sourceCount = 0;
    for (JsonNode state : readStates()) {
      JsonNode oldProgress = state.get("catalog").get("progress");
      for (ObjectNode row : convertState(state)) {
        JsonNode old = oldProgress.get(row.get("id").asString());
        if (!old.get("covered").isEmpty() && old.path("writtenCovered").isEmpty()) {
          Pushes pushes =
              getProgress(state, MessageCodec.decodeTree(row, SourceGeneration.class)).pushes();
          assertThat(pushes.periods()).isEmpty();
          assertThat(pushes.added()).isFalse();
          sourceCount++;
        }
      }
    }

    assertThat(sourceCount).isPositive();
  }

  @Test
  void kafkaWriterResumesItsTopicWithItsPositions() throws IOException {
    JsonNode state =
        readStates().stream()
            .filter(
                candidate ->
                    candidate
                        .get("test")
                        .asString()
                        .equals("writerThatResumesFromItsPositionsLeavesNoGap"))
            .findFirst()
            .orElseThrow();
    Map<String, Long> positions = Map.of("topic/AAAAAAAAAAAAAAAAAAAAAA/0", 10L);

    convertState(state);

    JsonNode catalog = state.get("catalog");
    WriterState writer =
        MessageCodec.decodeTree(catalog.get("writers").get("1/kafka"), WriterState.class);
    assertThat(writer.input()).isEqualTo("topic");
    assertThat(writer.getPositions()).isEqualTo(positions);
    assertThat(writer.interval().isStarted()).isTrue();
    assertThat(writer.decodeResumeState()).isNull();
    assertThat(
            MessageCodec.decodeTree(catalog.get("partitions").get("1"), KnownPartitions.class)
                .migratedPositions())
        .isEqualTo(positions);
  }

  private static SourceProgress getProgress(JsonNode state, SourceGeneration source) {
    return MessageCodec.decodeTree(
        state.get("catalog").get("progress").get(Integer.toString(source.id())),
        SourceProgress.class);
  }

  /** Converts the catalog of {@code state} in place, and returns its source generations. */
  private static List<ObjectNode> convertState(JsonNode state) {
    ObjectNode image = state.get("image").asObject();
    new ContinuityStep()
        .convertCatalog(state.get("catalog").asObject(), image, state.get("timeMicros").asLong());
    ImageConversion.convertImage(image);
    return ImageConversion.listRows(image, "sources");
  }

  private static List<JsonNode> readStates() throws IOException {
    try (BufferedReader lines =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(
                    ContinuityStepTest.class.getResourceAsStream("progress-0.3.0.jsonl.gz")),
                StandardCharsets.UTF_8))) {
      return lines.lines().map(MAPPER::readTree).toList();
    }
  }
}
