package dev.genlock.store.node;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.store.materialization.generation.TransformCompiler;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Compiles a view once, on behalf of all shard loops that ask while it compiles. */
final class SharedCompiler {
  private final TransformCompiler compiler;
  private final Map<Integer, List<BiConsumer<@Nullable ViewTransform, @Nullable GenlockException>>>
      callbacksByViewId = new HashMap<>();

  /** {@code compiler} belongs to the node loop. */
  SharedCompiler(TransformCompiler compiler) {
    this.compiler = compiler;
  }

  /** Returns the compiler of the shard loop of {@code handoff}. */
  TransformCompiler createClient(Handoff handoff) {
    return (view, onDone) ->
        handoff.runOnNodeLoop(
            () ->
                compileView(
                    view,
                    (transform, failure) ->
                        handoff.runOnShardLoop(() -> onDone.accept(transform, failure))));
  }

  private void compileView(
      ViewGeneration view, BiConsumer<@Nullable ViewTransform, @Nullable GenlockException> onDone) {
    var callbacks = callbacksByViewId.computeIfAbsent(view.id(), _ -> new ArrayList<>());
    callbacks.add(onDone);
    if (callbacks.size() == 1) {
      compiler.compile(
          view,
          (transform, failure) -> {
            callbacksByViewId.remove(view.id());
            callbacks.forEach(callback -> callback.accept(transform, failure));
          });
    }
  }
}
