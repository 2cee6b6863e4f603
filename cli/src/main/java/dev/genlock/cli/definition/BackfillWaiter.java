package dev.genlock.cli.definition;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.protocol.admin.StatusReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;

/** Polls the status of view generations until their backfills end, and shows the progress. */
final class BackfillWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_VIEWS_PER_QUERY = 20;
  private static final int PROGRESS_STEP_COUNT = 100;

  private final GatewayClient gateway;
  private final Output output;

  BackfillWaiter(GatewayClient gateway, Output output) {
    this.gateway = gateway;
    this.output = output;
  }

  /** Returns when all {@code views} are READY, and throws if one cannot become so by itself. */
  void waitUntilReady(List<GenerationName> views) throws InterruptedException {
    if (views.isEmpty()) {
      return;
    }
    ProgressBarBuilder builder =
        new ProgressBarBuilder()
            .setTaskName("Backfill")
            .setInitialMax(PROGRESS_STEP_COUNT)
            .setUpdateIntervalMillis(200);
    try (ProgressBar bar = output.isInteractive() ? builder.build() : null) {
      while (true) {
        List<StatusReply.View> statuses = fetchStatuses(views);
        checkProgressPossible(statuses);
        if (bar != null) {
          double progressSum =
              statuses.stream()
                  .mapToDouble(view -> isReady(view) ? 1 : view.backfillProgress())
                  .sum();
          bar.stepTo((long) (PROGRESS_STEP_COUNT * progressSum / views.size()));
        }
        if (statuses.stream().allMatch(BackfillWaiter::isReady)) {
          statuses.stream()
              .flatMap(view -> view.refusals().stream())
              .filter(refusal -> refusal.code() == ErrorCode.GENERATION_NOT_READY)
              .forEach(refusal -> output.printMessage("warning: " + refusal.message()));
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static boolean isReady(StatusReply.View view) {
    return view.state() == GenerationState.READY;
  }

  private static void checkProgressPossible(List<StatusReply.View> views) {
    Set<String> neededLoads = new TreeSet<>();
    for (StatusReply.View view : views) {
      if (!isReady(view) && view.state() != GenerationState.BACKFILLING) {
        String name = view.name() + "@" + view.generation();
        throw new GenlockException(
            ErrorCode.GENERATION_NOT_MAINTAINED,
            "%s is %s: %s\nRestart it with: genlock generation backfill %s"
                .formatted(name, view.state(), view.refusals().getFirst().message(), name));
      }
      if (view.neededLoad() != null) {
        neededLoads.add("  genlock load " + view.neededLoad() + " FILE...");
      }
    }
    if (!neededLoads.isEmpty()) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_READY,
          "the definitions are registered, but their views are not READY until you run:\n"
              + String.join("\n", neededLoads));
    }
  }

  private List<StatusReply.View> fetchStatuses(List<GenerationName> views)
      throws InterruptedException {
    Map<GenerationName, StatusReply.View> statuses = new HashMap<>();
    for (int start = 0; start < views.size(); start += MAX_VIEWS_PER_QUERY) {
      String query =
          views.stream()
              .skip(start)
              .limit(MAX_VIEWS_PER_QUERY)
              .map(view -> "view=" + GatewayClient.encode(view.toString()))
              .collect(Collectors.joining("&", "?", ""));
      for (StatusReply.View view : fetchStatusWithRetries("/v1/status" + query).views()) {
        statuses.put(new GenerationName(view.name(), view.generation()), view);
      }
    }
    List<StatusReply.View> selected = new ArrayList<>();
    for (GenerationName view : views) {
      StatusReply.View status = statuses.get(view);
      if (status == null) {
        throw new GenlockException(ErrorCode.GENERATION_NOT_MAINTAINED, view + " was retired");
      }
      selected.add(status);
    }
    return selected;
  }

  /** A backfill survives node failures, so the wait for it does too. */
  private StatusReply fetchStatusWithRetries(String path) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + UNAVAILABLE_TIMEOUT.toNanos();
    while (true) {
      try {
        return Output.MAPPER.treeToValue(gateway.get(path), StatusReply.class);
      } catch (GenlockException error) {
        if (!error.getCode().isRetryable() || System.nanoTime() - deadlineNanos > 0) {
          throw error;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
