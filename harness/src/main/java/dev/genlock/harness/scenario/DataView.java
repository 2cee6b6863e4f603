package dev.genlock.harness.scenario;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.scenario.ScenarioSchema.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** What the {@link DataDefiner} has told the other actors about one view. Thread-safe. */
final class DataView {
  final View definition;

  /** The manifest of the first generation, once its deployment admits it. */
  final CompletableFuture<Manifest> manifest = new CompletableFuture<>();

  /** The generations that are READY, and that nobody has begun to retire. */
  final List<Integer> readyGenerations = new CopyOnWriteArrayList<>();

  /** The newest generation that is defined. */
  volatile int generationCount;

  DataView(View definition) {
    this.definition = definition;
  }

  /** Returns whether the source has a retention, which only a view with a bound allows. */
  boolean hasExpiringRows() {
    return definition.maxStalenessSeconds() > 0;
  }

  GenerationName getNewestSource() {
    return definition.getSourceGeneration(generationCount);
  }

  /** Returns the newest source generation, or sometimes any. */
  GenerationName pickSource(Caller caller) {
    return caller.getRandom().nextInt(5) > 0
        ? getNewestSource()
        : definition.getSourceGeneration(1 + caller.getRandom().nextInt(generationCount));
  }
}
