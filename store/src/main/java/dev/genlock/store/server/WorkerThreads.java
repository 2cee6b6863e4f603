package dev.genlock.store.server;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.materialization.generation.TransformCompiler;
import dev.genlock.store.materialization.write.WorkerPool;
import dev.genlock.transform.ViewTransform;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The threads of a store node that compile and evaluate users' expressions. */
final class WorkerThreads implements TransformCompiler, AutoCloseable {
  /** Each busy source has a thread, up to this number. One evaluation can take 30 MiB of heap. */
  private static final int MAX_EVALUATOR_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (64 << 20), 2, 64);

  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  private final EventLoop loop;
  private final Consumer<Throwable> onFailure;
  private final ThreadPoolExecutor compilerThreads =
      new ThreadPoolExecutor(
          PROCESSOR_COUNT,
          PROCESSOR_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("genlock-compiler").daemon().factory());
  private int compilingCount;
  private final ThreadPoolExecutor evaluatorThreads =
      new ThreadPoolExecutor(
          MAX_EVALUATOR_THREAD_COUNT,
          MAX_EVALUATOR_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("genlock-evaluator-", 0).daemon().factory());

  /** {@code onFailure} receives the errors after which the node must not continue. */
  WorkerThreads(EventLoop loop, Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
    evaluatorThreads.allowCoreThreadTimeOut(true);
  }

  void loadCompiler() {
    compilerThreads.execute(ViewTransform::loadCompiler);
  }

  @Override
  public void compile(
      ViewGeneration view, BiConsumer<@Nullable ViewTransform, @Nullable GenlockException> onDone) {
    compilingCount++;
    compilerThreads.execute(
        () -> {
          try {
            ViewTransform transform =
                ViewTransform.compile(view.definition(), view.hasRelease1Limits());
            finishCompilation(() -> onDone.accept(transform, null));
          } catch (RuntimeException e) {
            GenlockException failure =
                new GenlockException(
                    ErrorCode.INTERNAL,
                    "a store node cannot compile view "
                        + view.definition().name()
                        + ": "
                        + e.getMessage(),
                    e);
            finishCompilation(() -> onDone.accept(null, failure));
          }
        });
  }

  /**
   * Runs {@code onDone} on the loop, and shrinks the compiler pool to one thread once {@code
   * compilingCount} is 0. Only the first image's views compile on all processors, because the node
   * serves no reads yet.
   */
  private void finishCompilation(Runnable onDone) {
    loop.execute(
        () -> {
          if (--compilingCount == 0) {
            compilerThreads.setCorePoolSize(1);
            compilerThreads.setMaximumPoolSize(1);
          }
          onDone.run();
        });
  }

  /** Returns the evaluator threads as the pool of {@code shardLoop}. */
  WorkerPool createPool(EventLoop shardLoop) {
    return (task, onDone) -> evaluate(task, () -> shardLoop.execute(onDone));
  }

  private void evaluate(Runnable task, Runnable onDone) {
    var _ =
        CompletableFuture.runAsync(task, evaluatorThreads)
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    onDone.run();
                  } else {
                    onFailure.accept(error);
                  }
                });
  }

  @Override
  public void close() {
    compilerThreads.shutdownNow();
    evaluatorThreads.shutdownNow();
  }
}
