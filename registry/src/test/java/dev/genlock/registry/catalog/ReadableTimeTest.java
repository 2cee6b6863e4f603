package dev.genlock.registry.catalog;

import static dev.genlock.core.image.SourceGeneration.NOT_READABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ImageEditor;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import org.junit.jupiter.api.Test;

class ReadableTimeTest extends DataVersionFixture {
  @Test
  void sourceIsReadableFromItsInitialLoad() {
    apply(formatSource("max_lag: 1h"));
    assertThat(findSource(1).readableSinceMicros()).isEqualTo(NOT_READABLE);
    load(1, getNow(), null, false);
    long sealMicros = host.getClusterTimeMicros();
    advanceTime(MINUTE);
    replace(1, getNow());
    assertThat(findSource(1).readableSinceMicros()).isEqualTo(sealMicros);
  }

  @Test
  void sourceWithoutInitialLoadIsReadableFromItsCreationUntilALoadIsRequired() {
    apply(formatSource("initial_load: none, max_lag: 1h"));
    assertThat(findSource(1).readableSinceMicros()).isEqualTo(host.getClusterTimeMicros());
    apply(formatSource("initial_load: required, max_lag: 1h"));
    assertThat(findSource(1).readableSinceMicros()).isEqualTo(NOT_READABLE);
    advanceTime(MINUTE);
    replace(1, getNow());
    assertThat(findSource(1).readableSinceMicros()).isEqualTo(host.getClusterTimeMicros());
  }

  @Test
  void upgradeMarksASourceWithoutItsInitialLoad() {
    apply(formatSource("max_lag: 1h"));
    CatalogEditor editor =
        new CatalogEditor(
            host.getCatalogTables().state(),
            new ImageEditor(host.getImage()),
            host.getClusterTimeMicros(),
            0,
            false);
    editor.image.sources.put(findSource(1).withReadableSinceMicros(0));
    SourceManager.upgradeSources(editor);
    assertThat(editor.getSource(findSource(1).id()).readableSinceMicros()).isEqualTo(NOT_READABLE);
  }
}
