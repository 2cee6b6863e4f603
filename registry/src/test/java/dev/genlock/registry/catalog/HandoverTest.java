package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.DefinitionsReply.DependentView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** stats@2 adds a column to stats@1, whose writer {@code kafka} is at position 10. */
class HandoverTest extends ContinuityFixture {
  private long oldToken;

  @BeforeEach
  void addColumn() {
    deploy("10m", "never");
    oldToken = openWriter(1, "kafka");
    checkpoint("kafka", oldToken, 10L);
    apply(formatSource("initial_load: none, max_lag: 10m", "added"));
  }

  @Test
  void deadSessionsAndGapsOfTheNewGenerationDoNotBlockTheOldOneWhileItsWriterRuns() {
    openWriter(2, "never_started");
    checkpointFrom("renamed", openWriter(2, "renamed"), 10);
    call(createSkip(2, openWriter(2, "kafka")));
    assertNotMaintained("positions 10 to 25");

    repeatEveryMinute(15, () -> checkpoint("kafka", oldToken, 25L));

    assertCanRollBack();
  }

  @Test
  void deadSessionThatTookOverAnInputBlocksTheOldGenerationBesideAnotherInput() {
    long otherToken = openWriter(1, "other");
    call(new CloseWriter("stats", 1, "kafka", oldToken));
    openWriter(2, "kafka");

    repeatEveryMinute(15, () -> checkpoint("other", otherToken, null));

    assertNotMaintained("kafka on a newer generation");
  }

  @Test
  void newWriterVouchesForTheOldGenerationOnlyOnceTheOldWriterHasReachedItsStart() {
    long token = openWriter(2, "kafka");
    repeatEveryMinute(15, () -> checkpointFrom("kafka", token, 20));
    assertNotMaintained("positions 10 to 20");

    checkpoint("kafka", oldToken, 20L);
    repeatEveryMinute(15, () -> checkpointFrom("kafka", token, 20));
    assertCanRollBack();
  }

  @Test
  void oldWriterThatIsClosedBeforeTheStartLeavesAGapUntilALoad() {
    advanceTime(MINUTE);
    long token = openWriter(2, "kafka");
    call(new CloseWriter("stats", 1, "kafka", oldToken));
    checkpointFrom("kafka", token, 20);
    assertNotMaintained("gap", "positions 10 to 20");

    advanceTime(MINUTE);
    load(1, getNow(), getNow(), true);
    checkpointFrom("kafka", token, 20);
    assertCanRollBack();
  }

  @Test
  void changeOfASourceListsTheViewsThatItsFilesDoNotDeclare() {
    String settings = "initial_load: none, max_lag: 10m";

    assertThat(apply(formatSource(settings, "added")).sources().getFirst().dependentViews())
        .isEmpty();
    assertThat(apply(formatSource(settings, "other")).sources().getFirst().dependentViews())
        .containsExactly(
            new DependentView("prep", 1, null, "stats@1", true),
            new DependentView("prep", 2, null, "stats@1", true));
    assertThat(
            apply(formatSource(settings + ", revision: b")).sources().getFirst().dependentViews())
        .extracting(DependentView::fed)
        .containsExactly(false, false);
  }

  private void checkpointFrom(String writer, long token, long start) {
    Map<String, Long> positions = Map.of(PARTITION, start);
    call(
        new CheckpointWriter(
            "stats", 2, writer, token, positions, null, List.of(), 0, null, null, null, positions));
  }
}
