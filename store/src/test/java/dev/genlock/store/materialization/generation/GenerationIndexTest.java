package dev.genlock.store.materialization.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.store.materialization.ShardFixture;
import dev.genlock.store.testing.TestLoop;
import dev.genlock.transform.ViewTransform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GenerationIndexTest {
  private static final int VIEW_COUNT = 100;
  private static final int SOURCE_ID = VIEW_COUNT + 1;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final ViewDefinition VIEW =
      new ViewDefinition(
          "view",
          ShardFixture.SOURCE,
          List.of(FeatureDefinition.of("y", ValueType.FLOAT64, "x")),
          null,
          null,
          null);

  private final TestLoop loop = new TestLoop();
  private final List<Runnable> compilations = new ArrayList<>();
  private int notificationCount;
  private final GenerationIndex generations =
      new GenerationIndex(
          loop,
          (view, onDone) ->
              compilations.add(
                  () ->
                      onDone.accept(
                          ViewTransform.compile(view.definition(), view.hasRelease1Limits()),
                          null)),
          () -> notificationCount++);
  private ClusterImage image = ClusterImage.EMPTY;

  @Test
  void manyViewsStartAndEndInFewBatches() {
    changeImage(GenerationIndexTest::addViews);
    notificationCount = 0;
    for (Runnable compilation : compilations) {
      compilation.run();
      runFor(STEP);
    }
    assertThat(notificationCount).isBetween(2, 6);
    assertThat(generations.isCompiling()).isFalse();
    assertThat(generations.getViews()).hasSize(VIEW_COUNT).allMatch(view -> view.transform != null);

    for (ViewGeneration view : List.copyOf(image.views().values())) {
      changeImage(editor -> editor.views.remove(view.id()));
      runFor(STEP);
    }
    assertThat(generations.getViews()).hasSize(VIEW_COUNT);
    notificationCount = 0;
    runFor(Duration.ofNanos(LeaseTimes.FENCE_NANOS).plusSeconds(1));
    assertThat(notificationCount).isBetween(2, 7);
    assertThat(generations.getViews()).isEmpty();
  }

  private void runFor(Duration duration) {
    AtomicBoolean hasElapsed = new AtomicBoolean();
    loop.schedule(duration.toNanos(), () -> hasElapsed.set(true));
    loop.runUntil(hasElapsed::get);
  }

  private static void addViews(ImageEditor editor) {
    editor.sources.put(
        new SourceGeneration(SOURCE_ID, 1, "", ShardFixture.SOURCE, 1, List.of(), Map.of()));
    for (int id = 1; id <= VIEW_COUNT; id++) {
      editor.views.put(
          new ViewGeneration(
              id, id, "", VIEW, SOURCE_ID, 1, GenerationState.BACKFILLING, editor.getNextEpoch()));
    }
  }

  private void changeImage(Consumer<ImageEditor> change) {
    ImageEditor editor = new ImageEditor(image);
    editor.requireNewEpoch();
    change.accept(editor);
    image = image.apply(editor.toDelta());
    generations.update(image, List.of(editor.toDelta()));
  }
}
