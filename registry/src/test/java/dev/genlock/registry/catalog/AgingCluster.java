package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A catalog on virtual time that gets 18,000 definition changes a year, and loads between them. */
final class AgingCluster extends DataVersionFixture {
  static final int YEARLY_CHANGE_COUNT = 18_000;
  private static final int SOURCE_COUNT = 100;
  private static final int VIEW_COUNT = 600;
  private static final int DEPLOYMENT_COUNT = 1200;
  private static final int MANIFEST_VIEW_COUNT = 8;

  /** What the users remove. */
  enum Cleanup {
    NONE,
    /** Each promotion is followed by the revocation of the manifest that it replaced. */
    REVOKE,
    /** As {@link #REVOKE}, with a daily {@code gc}. */
    GC
  }

  /** The CPU time of the steps of one definition change. */
  record ChangeTimes(long applyNanos, long backfillNanos, long promoteNanos) {}

  private final Cleanup cleanup;
  private final int yearlyLoadCount;
  private final Random random = new Random(1);
  private final int[] generations = new int[VIEW_COUNT];
  private final int[][] viewsByDeployment = new int[DEPLOYMENT_COUNT][];
  private int changeCount;
  private int loadCount;
  private int requestCount;

  AgingCluster(Cleanup cleanup, int yearlyLoadCount) {
    this.yearlyLoadCount = yearlyLoadCount;
    this.cleanup = cleanup;
    host.checkReplica = false;
    host.freeBytes = 1L << 40;
    apply(ENTITY + joinItems("sources", SOURCE_COUNT, AgingCluster::formatSourceItem));
    Arrays.fill(generations, 1);
    applyAndBackfill(joinItems("views", VIEW_COUNT, this::formatViewItem));
    Map<String, String> manifestIds = new HashMap<>();
    for (int deployment = 0; deployment < DEPLOYMENT_COUNT; deployment++) {
      viewsByDeployment[deployment] =
          random.ints(0, VIEW_COUNT).distinct().limit(MANIFEST_VIEW_COUNT).toArray();
      manifestIds.put("model-" + deployment, createLatestManifest(deployment));
    }
    call(new AdminRequest.PromoteDeployments(manifestIds, null));
  }

  static long measureCpuNanos(Runnable task) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }

  int getChangeCount() {
    return changeCount;
  }

  int getLoadCount() {
    return loadCount;
  }

  /** Runs the loads that are due, then changes one view and promotes one deployment to it. */
  ChangeTimes runChange() {
    changeCount++;
    while (loadCount < (long) changeCount * yearlyLoadCount / YEARLY_CHANGE_COUNT) {
      runLoad();
    }
    int deployment = random.nextInt(DEPLOYMENT_COUNT);
    String name = "model-" + deployment;
    int view = viewsByDeployment[deployment][random.nextInt(MANIFEST_VIEW_COUNT)];
    generations[view]++;
    String text = "views:\n" + formatViewItem(view);
    long applyNanos = measureCpuNanos(() -> call(createApply(text), createOptions()));
    long backfillNanos = measureCpuNanos(this::completeBackfills);
    String replacedId = getActiveManifest(name);
    String manifestId = createLatestManifest(deployment);
    long promoteNanos =
        measureCpuNanos(() -> call(createPromotion(name, manifestId), createOptions()));
    assertThat(getServed(name, manifestId)).contains("v" + view + "@" + generations[view]);
    if (cleanup != Cleanup.NONE) {
      call(new AdminRequest.RevokeManifest(replacedId, List.of(name), false), createOptions());
    }
    if (cleanup == Cleanup.GC && changeCount % (YEARLY_CHANGE_COUNT / 365) == 0) {
      call(new AdminRequest.CollectGarbage(), createOptions());
    }
    host.log.clear();
    return new ChangeTimes(applyNanos, backfillNanos, promoteNanos);
  }

  /** Loads the sources in turn. The even ones are replaced, and the odd ones merged. */
  private void runLoad() {
    advanceTime(Duration.ofDays(365).dividedBy(yearlyLoadCount));
    int index = loadCount++ % SOURCE_COUNT;
    String source = "s" + index;
    Instant asOf = getNow();
    if (index % 2 == 1) {
      call(new AdminRequest.BeginLoad(source, 1, 10, 0));
      call(new AdminRequest.SealLoad(source, 1, 10, 10, asOf, asOf, true), createOptions());
      return;
    }
    var begin = new AdminRequest.BeginReplace(source, 1, asOf, asOf, 10, 0, null, List.of("a.csv"));
    int changeId = call(begin, createOptions()).changeId();
    call(new AdminRequest.SealReplace(source, 1, changeId, 10), createOptions());
    reportAllShards();
    reportAllShards();
    assertThat(call(new AdminRequest.GetDataChange(source, 1, changeId)).state())
        .isEqualTo(DataChangeReply.State.SERVED);
  }

  private AdminOptions createOptions() {
    return LOADER.withIdempotencyKey("request-" + requestCount++);
  }

  private String createLatestManifest(int deployment) {
    return createManifest(
        Arrays.stream(viewsByDeployment[deployment])
            .mapToObj(view -> "v%d@%d:*".formatted(view, generations[view]))
            .toArray(String[]::new));
  }

  private static String formatSourceItem(int source) {
    return ("- {name: s%d, entities: [restaurant], timestamp_field: event_time, initial_load: none,"
            + " max_lag: never, columns: [{name: a, type: float64}, {name: b, type: float64}]}\n")
        .formatted(source);
  }

  private String formatViewItem(int view) {
    return ("- {name: v%d, source: s%d, max_staleness: never, features: [{name: a, type: float64},"
            + " {name: b, type: float64}, {name: c, type: float64, expression: \"a / %d.0\"}]}\n")
        .formatted(view, view % SOURCE_COUNT, generations[view]);
  }

  private static String joinItems(String key, int itemCount, IntFunction<String> formatItem) {
    return IntStream.range(0, itemCount)
        .mapToObj(formatItem)
        .collect(Collectors.joining("", key + ":\n", ""));
  }
}
