package dev.genlock.store.lease;

import dev.genlock.protocol.control.NodeMessage.CompletedBackfill;
import dev.genlock.protocol.transport.Batches;
import java.util.ArrayDeque;
import java.util.List;

/** Spreads the reports of completed backfills over as many lease requests as they need. */
public final class BackfillReportQueue {
  private static final int MAX_WEIGHT_PER_REQUEST = 1 << 15;

  private final ArrayDeque<CompletedBackfill> reports = new ArrayDeque<>();

  public void addReports(List<CompletedBackfill> newReports) {
    reports.addAll(newReports);
  }

  /** Returns the reports of one request. {@code requestReports} runs once all were sent. */
  public List<CompletedBackfill> takeBatch(Runnable requestReports) {
    if (reports.isEmpty()) {
      requestReports.run();
    }
    return Batches.takeBatch(reports, CompletedBackfill::getWeight, MAX_WEIGHT_PER_REQUEST);
  }
}
