package dev.genlock.protocol.process;

import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a node again and again on its own thread, until it is closed or a run throws. */
public final class Supervisor implements AutoCloseable {
  private static final long RESTART_DELAY_SECONDS = 2;

  private final Path dataDirectory;
  private final long minFreeBytes;
  private final CompletableFuture<Boolean> closeRequested = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  /** One run of a node. It returns after a close, or after a failure that a restart can repair. */
  public interface Run {
    void execute() throws Throwable;
  }

  /** A restart waits until {@code dataDirectory} has {@code minFreeBytes}. */
  public Supervisor(Path dataDirectory, long minFreeBytes) {
    this.dataDirectory = dataDirectory;
    this.minFreeBytes = minFreeBytes;
  }

  public void start(Run run) {
    new Thread(() -> supervise(run), "genlock-supervisor").start();
  }

  /** Blocks until {@code event} completes or the supervisor is closed. */
  public void awaitUnlessClosed(CompletableFuture<?> event) {
    CompletableFuture.anyOf(closeRequested, event).join();
  }

  public boolean hasFreeSpace() {
    File directory = dataDirectory.toFile();
    return !directory.exists() || directory.getUsableSpace() >= minFreeBytes;
  }

  /** Completes when the last run has ended, exceptionally if it threw. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    closeRequested.complete(true);
    termination.exceptionally(failure -> null).join();
  }

  private void supervise(Run run) {
    try {
      do {
        run.execute();
      } while (awaitRestart());
      termination.complete(null);
    } catch (Throwable failure) {
      termination.completeExceptionally(failure);
    }
  }

  /** Returns false if the supervisor was closed. */
  private boolean awaitRestart() {
    while (!closeRequested
        .copy()
        .completeOnTimeout(false, RESTART_DELAY_SECONDS, TimeUnit.SECONDS)
        .join()) {
      if (hasFreeSpace()) {
        return true;
      }
    }
    return false;
  }
}
