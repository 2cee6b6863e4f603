package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow command delays all other commands. These tests count work, and never time. */
class CommandCostTest extends CatalogFixture {

  @BeforeEach
  void applySource() {
    host.checkReplica = false;
    call(new AdminRequest.UpgradeCluster());
    apply(formatSource("initial_load: none, max_lag: never"));
  }

  @Test
  void promotionReadsItsManifestOnceForAllDeployments() {
    String features =
        IntStream.range(0, 1000)
            .mapToObj(index -> "{name: f" + index + ", type: float64, expression: seconds}")
            .collect(Collectors.joining(", "));
    applyAndBackfill(
        "views: [{name: wide, source: stats, max_staleness: never, features: [" + features + "]}]");

    long narrowBytes =
        measureAllocation(createMassPromotion("narrow", createManifest("wide@1:f0")));
    long wideBytes = measureAllocation(createMassPromotion("wide", createManifest("wide@1:*")));

    assertThat(wideBytes).isLessThan(2 * narrowBytes);
  }

  @Test
  void allocationOfAnApplyDoesNotGrowWithTheCatalog() {
    long smallBytes = measureApplyAfterIdleTime(1);
    applyAndBackfill(formatViews(2000));

    assertThat(measureApplyAfterIdleTime(10)).isLessThan(2 * smallBytes);
  }

  /** The time makes the quota measure the catalog again. The first applies load the classes. */
  private long measureApplyAfterIdleTime(int firstDivisor) {
    long byteCount = 0;
    for (int divisor = firstDivisor; divisor < firstDivisor + 3; divisor++) {
      advanceTime(MINUTE);
      byteCount = measureAllocation(createApply(formatView("prep", divisor, "never")));
    }
    return byteCount;
  }

  @Test
  void onlyTheFirstLoadCompilesTheViewsOfItsSource() {
    AdminRequest<?> load = new AdminRequest.BeginLoad("stats", 1, 1, 0);
    call(load);
    applyAndBackfill(formatViews(100));

    long firstBytes = measureAllocation(load);

    assertThat(measureAllocation(load)).isLessThan(firstBytes / 5);
  }

  private static String formatViews(int viewCount) {
    return IntStream.range(0, viewCount)
        .mapToObj(
            "{name: v%d, source: stats, max_staleness: never, features: [{name: f, type: float64, expression: seconds / 2.0}]}"
                ::formatted)
        .collect(Collectors.joining(",\n ", "views: [", "]"));
  }

  /** Other callers wait for the whole command, because one thread executes all commands. */
  @Test
  @ExpectedToFail(
      value = "extreme-input-delays-other-callers",
      withExceptions = AssertionError.class)
  void workOfOneTaskDoesNotGrowWithTheViewsOfAnApply() {
    measureCommit("warmup", 2);

    assertThat(measureCommit("large", 32)).isLessThan(4 * measureCommit("small", 2));
  }

  /** Returns the bytes that the first commit of an apply of wide views allocates. */
  private long measureCommit(String prefix, int viewCount) {
    String features =
        IntStream.range(0, 500)
            .mapToObj("{name: f%d, type: float64, expression: seconds}"::formatted)
            .collect(Collectors.joining(", "));
    String yaml =
        IntStream.range(0, viewCount)
            .mapToObj(
                index ->
                    "{name: %s%d, source: stats, max_staleness: never, features: [%s]}"
                        .formatted(prefix, index, features))
            .collect(Collectors.joining(",\n ", "views: [", "]"));
    host.holdCommits = true;
    var request = new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", yaml)));
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    host.catalog.handleAdminRequest(
        AdminCodec.encodeRequest(request, AdminOptions.DEFAULT), reply::complete);
    host.loop.runUntil(10_000, () -> !host.heldCommits.isEmpty());
    host.holdCommits = false;
    long byteCount = measureAllocation(host.heldCommits.remove());
    host.loop.runUntil(10_000, reply::isDone);
    return byteCount;
  }

  /** The leader grants no lease while a task holds its loop. */
  @Test
  void workOnTheLoopDoesNotGrowWithTheViewsOfAPromotion() {
    applyAndBackfill(
        IntStream.range(0, 100)
            .mapToObj(
                "{name: v%d, source: stats, max_staleness: never, features: [{name: seconds, type: float64}]}"
                    ::formatted)
            .collect(Collectors.joining(",\n ", "views: [", "]")));
    String[] features =
        IntStream.range(0, 100).mapToObj("v%d@1:*"::formatted).toArray(String[]::new);
    AdminRequest<?> narrow = createMassPromotion("narrow", createManifest(features[0]));
    AdminRequest<?> wide = createMassPromotion("wide", createManifest(features));
    host.holdCommits = true;
    host.holdBackgroundTasks = true;

    long narrowBytes = measureAllocation(() -> send(narrow, AdminOptions.DEFAULT));
    long wideBytes = measureAllocation(() -> send(wide, AdminOptions.DEFAULT));

    assertThat(wideBytes).isLessThan(2 * narrowBytes);
  }

  private static AdminRequest<?> createMassPromotion(String prefix, String manifestId) {
    return new AdminRequest.PromoteDeployments(createMap(prefix, 1000, manifestId), null);
  }

  private static <V> Map<String, V> createMap(String keyPrefix, int keyCount, V value) {
    return IntStream.range(0, keyCount)
        .boxed()
        .collect(Collectors.toMap(index -> keyPrefix + index, _ -> value));
  }

  private long measureAllocation(AdminRequest<?> request) {
    Runnable task = () -> call(request);
    return measureAllocation(task);
  }

  private static long measureAllocation(Runnable task) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    task.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
