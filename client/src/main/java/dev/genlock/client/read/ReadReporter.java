package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the statistics of recent reads to the metadata node, from which {@code status} collects
 * them. A report that fails is dropped. Loop only.
 */
public final class ReadReporter {
  private static final long INTERVAL_NANOS = 5_000_000_000L;

  /** Many readers' reports are spread out, so that they do not delay reads. */
  private static final long MESSAGE_GAP_NANOS = 10_000_000L;

  private final ClientContext context;
  private final ArrayDeque<RouteBinding> recordedBindings = new ArrayDeque<>();
  private Supplier<@Nullable NodeLink> linkFinder = () -> null;
  private boolean scheduled;

  ReadReporter(ClientContext context) {
    this.context = context;
  }

  public void setLinkFinder(Supplier<@Nullable NodeLink> finder) {
    linkFinder = finder;
  }

  ReadRecorder getRecorder(RouteBinding binding) {
    ReadRecorder recorder = binding.recorder;
    if (recorder == null) {
      recorder = binding.recorder = new ReadRecorder();
      recordedBindings.add(binding);
      scheduleReport();
    }
    return recorder;
  }

  /** Sends what is left, before the client closes. */
  public void flushReports() {
    while (!recordedBindings.isEmpty()) {
      sendMessage(recordedBindings.size());
    }
  }

  private void scheduleReport() {
    if (!scheduled && !recordedBindings.isEmpty() && !context.isClosed()) {
      scheduled = true;
      context.loop.schedule(INTERVAL_NANOS, () -> sendReports(recordedBindings.size()));
    }
  }

  private void sendReports(int bindingCount) {
    int remainingCount = bindingCount - sendMessage(bindingCount);
    if (remainingCount > 0 && !context.isClosed()) {
      context.loop.schedule(MESSAGE_GAP_NANOS, () -> sendReports(remainingCount));
    } else {
      scheduled = false;
      scheduleReport();
    }
  }

  /** Returns how many of the first {@code maxCount} bindings it has reported. */
  private int sendMessage(int maxCount) {
    int count =
        Math.min(Math.min(maxCount, recordedBindings.size()), ClientRequest.ReportReads.MAX_COUNT);
    List<ClientRequest.RouteReads> reports = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      RouteBinding binding = recordedBindings.removeFirst();
      if (binding.recorder != null && !binding.route.fixed) {
        reports.add(
            new ClientRequest.RouteReads(
                binding.route.state.key(), binding.recorder.toStatistics()));
      }
      binding.recorder = null;
    }
    NodeLink link = linkFinder.get();
    if (link != null && !reports.isEmpty()) {
      link.sendNotification(new ClientRequest.ReportReads(reports), INTERVAL_NANOS);
    }
    return count;
  }
}
