package dev.genlock.registry.catalog;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeStatus.Interval;
import dev.genlock.registry.catalog.continuity.Pushes;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The upgrade of sources whose records are as release 0.4.0 has left them. */
class SourceUpgradeTest extends DataVersionFixture {
  private static final long MAX_LAG_MICROS = 600_000_000;

  @BeforeEach
  void applySource() {
    apply(formatSource("max_lag: 10m"));
  }

  private CatalogEditor createEditor() {
    return new CatalogEditor(
        host.getCatalogTables().state(),
        new ImageEditor(host.getImage()),
        host.getClusterTimeMicros(),
        0,
        false);
  }

  /** Returns the upgraded pushes of one period, whose times are relative to a replace load. */
  private Pushes upgradePushes(long startMicros, long endMicros, boolean isReported) {
    replace(1, getNow());
    long asOfMicros = findSource(1).getServedVersion().asOfMicros();
    Interval period = new Interval(asOfMicros + startMicros, asOfMicros + endMicros);
    Pushes pushes =
        new Pushes(
            List.of(period), MAX_LAG_MICROS, isReported ? period.startMicros() : NONE, true, null);
    CatalogEditor editor = createEditor();
    int sourceId = findSource(1).id();
    editor.progress =
        editor.progress.plus(sourceId, editor.getProgress(sourceId).withPushes(pushes));
    SourceManager.upgradeSources(editor);
    return editor.getProgress(sourceId).pushes();
  }

  @Test
  void replaceLoadIsNoPush() {
    Pushes pushes = upgradePushes(0, 0, false);
    assertThat(pushes.periods()).isEmpty();
    assertThat(pushes.added()).isFalse();
  }

  @Test
  void replaceLoadExtendsNoPushes() {
    Pushes pushes = upgradePushes(-5000, 0, true);
    assertThat(pushes.getLastMicros()).isEqualTo(pushes.reportedMicros());
    assertThat(pushes.added()).isTrue();
  }

  @Test
  void mergeLoadAfterTheSnapshotStaysProgress() {
    assertThat(upgradePushes(0, 5000, false).getLastMicros())
        .isEqualTo(findSource(1).getServedVersion().asOfMicros() + 5000);
  }

  @Test
  void sourceWithoutItsInitialLoadIsNotReadable() {
    CatalogEditor editor = createEditor();
    editor.image.sources.put(findSource(1).withReadableSinceMicros(0));
    SourceManager.upgradeSources(editor);
    assertThat(editor.getSource(findSource(1).id()).readableSinceMicros())
        .isEqualTo(SourceGeneration.NOT_READABLE);
  }
}
