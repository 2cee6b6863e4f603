package dev.genlock.cli.command;

import dev.genlock.backup.RowProgress;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.jspecify.annotations.Nullable;

/** Shows one progress bar on stderr for each phase of a command that processes rows. */
public final class RowProgressBar implements RowProgress, AutoCloseable {
  private final boolean visible;
  private @Nullable ProgressBar bar;

  public RowProgressBar(boolean visible) {
    this.visible = visible;
  }

  @Override
  public synchronized void startPhase(String name, long rowCount) {
    close();
    if (visible) {
      bar =
          new ProgressBarBuilder()
              .setTaskName("%-10s".formatted(name))
              .setInitialMax(rowCount)
              .setUnit(" rows", 1)
              .setUpdateIntervalMillis(200)
              .showSpeed()
              .build();
    }
  }

  @Override
  public synchronized void addRows(long rowCount) {
    if (bar != null) {
      bar.stepBy(rowCount);
    }
  }

  @Override
  public synchronized void close() {
    if (bar != null) {
      bar.close();
      bar = null;
    }
  }
}
