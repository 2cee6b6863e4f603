package dev.genlock.cli.row;

import dev.genlock.ingest.load.LoadProgress;
import dev.genlock.ingest.load.LoadProgress.Phase;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.jspecify.annotations.Nullable;

/** Shows the finished sources of one command on stderr, and the rows of all. Thread-safe. */
final class SourcesProgressBar implements AutoCloseable {
  private final @Nullable ProgressBar bar;
  private long validatedRowCount;
  private long writtenRowCount;

  SourcesProgressBar(int sourceCount, boolean isVisible) {
    bar =
        isVisible
            ? new ProgressBarBuilder()
                .setTaskName("Sources")
                .setInitialMax(sourceCount)
                .setUpdateIntervalMillis(200)
                .continuousUpdate()
                .build()
            : null;
  }

  LoadProgress observeLoad() {
    return new LoadProgress() {
      private volatile Phase phase = Phase.VALIDATE;

      @Override
      public void onPhaseStarted(Phase newPhase, long rowCount) {
        phase = newPhase;
      }

      @Override
      public void onRowsProcessed(long rowCount) {
        addRows(phase, rowCount);
      }
    };
  }

  private synchronized void addRows(LoadProgress.Phase phase, long rowCount) {
    if (phase == LoadProgress.Phase.VALIDATE) {
      validatedRowCount += rowCount;
    } else {
      writtenRowCount += rowCount;
    }
    if (bar != null) {
      bar.setExtraMessage("%d rows read, %d saved".formatted(validatedRowCount, writtenRowCount));
    }
  }

  void finishSource() {
    if (bar != null) {
      bar.step();
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
