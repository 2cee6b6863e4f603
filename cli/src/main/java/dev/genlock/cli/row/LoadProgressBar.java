package dev.genlock.cli.row;

import dev.genlock.cli.command.RowProgressBar;
import dev.genlock.ingest.load.LoadProgress;

/** Shows one progress bar on stderr for each phase of a load. */
final class LoadProgressBar implements LoadProgress, AutoCloseable {
  private final RowProgressBar bar = new RowProgressBar(true);

  @Override
  public void onPhaseStarted(Phase phase, long rowCount) {
    bar.startPhase(
        switch (phase) {
          case VALIDATE -> "Validating";
          case WRITE -> "Writing";
          case SWITCH -> "Switching";
        },
        rowCount);
  }

  @Override
  public void onRowsProcessed(long rowCount) {
    bar.addRows(rowCount);
  }

  @Override
  public void close() {
    bar.close();
  }
}
