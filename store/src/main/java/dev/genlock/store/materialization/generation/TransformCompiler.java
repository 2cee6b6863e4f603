package dev.genlock.store.materialization.generation;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.transform.ViewTransform;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Compiles transforms without blocking the calling loop. */
public interface TransformCompiler {
  /** Calls {@code onDone} on that loop, never inline, with the transform or the failure. */
  void compile(
      ViewGeneration view, BiConsumer<@Nullable ViewTransform, @Nullable GenlockException> onDone);
}
