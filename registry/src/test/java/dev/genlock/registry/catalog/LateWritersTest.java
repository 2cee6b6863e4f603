package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateWritersTest extends CatalogFixture {
  private static final long NOW_MICROS = 100_000_000;

  @Test
  void stalledFeederBesideACurrentWriterLagsOnlyUnderTheRulesOfRelease1() {
    call(createApply(formatSource("initial_load: none, max_lag: 4s")));

    assertThat(describeLags(/* hasRelease1Rules= */ true))
        .singleElement()
        .asString()
        .contains("stream");
    assertThat(describeLags(/* hasRelease1Rules= */ false)).isEmpty();
  }

  private List<String> describeLags(boolean hasRelease1Rules) {
    return new Continuity(
            findSource(1),
            createProgress(NOW_MICROS),
            List.of(createProgress(1)),
            NOW_MICROS,
            hasRelease1Rules)
        .describeLags();
  }

  private static SourceProgress createProgress(long openedMicros) {
    ProgressEditor editor =
        new ProgressEditor(SourceProgress.create(0, null), 4_000_000, NOW_MICROS, true);
    editor.putWriter(new WriterState("stream", 1, true, openedMicros, null, 0));
    return editor.toProgress();
  }
}
