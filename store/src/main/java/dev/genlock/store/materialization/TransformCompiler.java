package dev.genlock.store.materialization;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.transform.ViewTransform;
import java.util.function.Consumer;

/** Compiles transforms without blocking the protocol loop, which also renews the lease. */
public interface TransformCompiler {
  /** Calls {@code onCompiled} on the protocol loop, never inline. */
  void compile(ViewDefinition view, Consumer<ViewTransform> onCompiled);
}
