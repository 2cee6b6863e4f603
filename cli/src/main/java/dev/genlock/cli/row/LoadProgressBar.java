package dev.genlock.cli.row;

import dev.genlock.ingest.load.LoadProgress;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.jspecify.annotations.Nullable;

/** Shows one progress bar on stderr for each phase of a load. */
final class LoadProgressBar implements LoadProgress, AutoCloseable {
  private @Nullable ProgressBar bar;

  @Override
  public synchronized void onPhaseStarted(Phase phase, long rowCount) {
    close();
    bar =
        new ProgressBarBuilder()
            .setTaskName(
                switch (phase) {
                  case VALIDATE -> "Validating";
                  case WRITE -> "Writing   ";
                  case DELETE -> "Comparing ";
                })
            .setInitialMax(rowCount)
            .setUnit(" rows", 1)
            .setUpdateIntervalMillis(200)
            .showSpeed()
            .build();
  }

  @Override
  public synchronized void onRowsProcessed(long rowCount) {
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
