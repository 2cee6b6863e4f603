package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.GENERATION_NOT_MAINTAINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.Admit;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.PromoteDeployments;
import dev.genlock.protocol.admin.AdminRequest.PromoteView;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** {@code eta} serves prep@2, and its rollback target is prep@1 over the source stats@1. */
abstract class ContinuityFixture extends CatalogFixture {
  static final Instant HISTORICAL = Instant.parse("2020-04-30T00:00:00Z");
  static final String PARTITION = "topic/AAAAAAAAAAAAAAAAAAAAAA/0";

  String oldManifest;

  void deploy(String maxLag, String maxStaleness) {
    apply(formatSource("initial_load: none, max_lag: " + maxLag));
    applyAndBackfill(formatView("prep", 1, maxStaleness));
    applyAndBackfill(formatView("prep", 60, maxStaleness));
    oldManifest = createManifest("prep@1:time");
    promote("eta", oldManifest);
    promote("eta", createManifest("prep@2:time"));
  }

  /** Asserts the same refusal under every command that could route to prep@1. */
  void assertNotMaintained(String... reasons) {
    for (AdminRequest<?> request :
        List.of(
            createRollback("eta"),
            new PromoteDeployments(Map.of("eta", oldManifest), 0.0),
            createPromotion("new", oldManifest),
            new Admit(Map.of("eta", oldManifest), null),
            new PromoteView("prep", 1, null, 0.0))) {
      assertRefused(GENERATION_NOT_MAINTAINED, request).contains("prep@1").contains(reasons);
    }
    assertThat(getStatus().deployments().getFirst().canRollBack()).isFalse();
  }

  void assertCanRollBack() {
    assertThat(getStatus().deployments().getFirst().rollbackRefusals()).isEmpty();
    assertThat(rollBack("eta")).isEqualTo(oldManifest);
    promote("eta", createManifest("prep@2:time"));
  }

  long openWriter(int generation, String writer) {
    return call(new OpenWriter("stats", generation, writer)).token();
  }

  static CheckpointWriter createCheckpoint(
      int generation, String writer, long token, Long position, Instant watermark) {
    Map<String, Long> positions = position == null ? Map.of() : Map.of(PARTITION, position);
    return new CheckpointWriter(
        "stats", generation, writer, token, positions, watermark, List.of(), 0, null);
  }

  void checkpoint(String writer, long token, Long position) {
    call(createCheckpoint(1, writer, token, position, null));
  }

  static CheckpointWriter createSkip(int generation, long token) {
    List<SkippedPositions> skipped = List.of(new SkippedPositions(PARTITION, 10, 25));
    return new CheckpointWriter(
        "stats", generation, "kafka", token, Map.of(PARTITION, 30L), null, skipped, 0, null);
  }

  /** Opens a session and checkpoints one partition with its start position. */
  void checkpointRange(
      int generation,
      String writer,
      String partition,
      long start,
      long position,
      SkippedPositions... skipped) {
    call(
        new CheckpointWriter(
            "stats",
            generation,
            writer,
            openWriter(generation, writer),
            Map.of(partition, position),
            null,
            List.of(skipped),
            0,
            null,
            null,
            null,
            Map.of(partition, start)));
  }

  void addColumns(String... columns) {
    apply(formatSource("initial_load: none, max_lag: 10m", columns));
  }

  void repeatEveryMinute(int count, Runnable action) {
    for (int i = 0; i < count; i++) {
      advanceTime(MINUTE);
      action.run();
    }
  }
}
