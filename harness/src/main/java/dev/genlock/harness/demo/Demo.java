package dev.genlock.harness.demo;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.bench.AdminCalls;
import dev.genlock.harness.demo.RestaurantData.Unit;
import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.RolloutReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The script of the demo. Each step acts on a real local cluster and prints what it observed. */
public final class Demo {
  private static final String DEPLOYMENT = "eta";
  private static final int STEP_COUNT = 8;
  private static final int LOAD_BATCH_SIZE = 10_000;
  private static final int WRITES_PER_SECOND = 20;
  private static final int ROWS_PER_WRITE = 10;
  private static final int PROGRESS_BAR_WIDTH = 30;

  /** The measurements of the demo. The latencies exclude each model's warm-up. */
  public record Result(
      long readCount,
      long failedReadCount,
      double p50Millis,
      double p99Millis,
      long writtenRowCount,
      long wrongAnswerCount) {
    public String format() {
      return String.format(
          Locale.ROOT,
          "%,d reads, %d failed, %,d rows streamed; latency p50 %.2f ms, p99 %.2f ms;"
              + " wrong answers: %d",
          readCount,
          failedReadCount,
          writtenRowCount,
          p50Millis,
          p99Millis,
          wrongAnswerCount);
    }
  }

  private final LocalCluster cluster;
  private final NettyNetwork network;
  private final Consumer<String> output;
  private final GenlockClient client;
  private final AdminCalls admin;
  private int stepNumber = 1;

  private Demo(
      LocalCluster cluster, NettyNetwork network, GenlockClient client, Consumer<String> output) {
    this.cluster = cluster;
    this.network = network;
    this.output = output;
    this.client = client;
    admin = new AdminCalls(client);
  }

  /** Runs the demo on a temporary cluster, which is gone when this method or the process ends. */
  public static Result run(ClusterOptions options, Consumer<String> output) {
    output.accept(
        formatHeading(
            1,
            "Start %d registry nodes, %d store nodes and a gateway"
                .formatted(options.registryNodeCount(), options.storeNodeCount())));
    try (LocalCluster cluster = LocalCluster.startTemporary(options);
        NettyNetwork network = new NettyNetwork();
        GenlockClient client =
            GenlockClient.connect(cluster.getStoreAddresses(), ClientOptions.DEFAULT)) {
      return new Demo(cluster, network, client, output).runSteps();
    }
  }

  private Result runSteps() {
    print(
        "%d processes are serving; the gateway is at %s",
        cluster.getNodes().size(), cluster.getUrl());

    printHeading("Serve a model that was trained on preparation time in seconds");
    admin.applyDefinitions(Unit.SECONDS.formatDefinitions());
    print("%s: %s", Unit.SECONDS.getGenerationName(), Unit.SECONDS.formatFeature());
    SourceWriter writer = client.openWriter(RestaurantData.SOURCE, 1, null);
    loadRestaurants(writer);
    AtomicLong streamedRowCount = new AtomicLong();
    PoissonDriver stream = startStream(writer, streamedRowCount);
    DemoModel oldModel = deployModel("old model", Unit.SECONDS);
    print(
        "Each model reads %,d vectors/s while %d rows/s stream in. Every answer is checked.",
        DemoModel.VECTORS_PER_SECOND, WRITES_PER_SECOND * ROWS_PER_WRITE);
    showModels(DemoModel.WARMUP_SECONDS + 1, oldModel);

    printHeading("Change seconds to minutes, and backfill the new generation");
    print("- %s", Unit.SECONDS.formatFeature());
    print("+ %s", Unit.MINUTES.formatFeature());
    admin.applyDefinitions(Unit.MINUTES.formatDefinitions());
    showBackfill(Unit.MINUTES);
    showModels(1, oldModel);

    printHeading("Promote a model that was retrained on minutes; the old one keeps its seconds");
    DemoModel newModel = deployModel("new model", Unit.MINUTES);
    showModels(DemoModel.WARMUP_SECONDS + 1, oldModel, newModel);

    printHeading("Kill a store node");
    killStoreNode(writer);
    showModels(2, oldModel, newModel);

    printHeading("Roll back");
    RolloutReply rollback = rollBack();
    boolean isOldActive =
        oldModel.getManifestId().equals(rollback.deployments().getFirst().activeManifest());
    checkExpectation(isOldActive, "the rollback did not restore the old manifest");
    print("The old model's manifest is active again at epoch %d.", rollback.epoch());
    print("Both generations were kept up to date, so nothing is reloaded.");
    showModels(2, oldModel, newModel);

    printHeading("Try to roll back to a generation that is no longer maintained");
    promote(newModel.getManifestId());
    CallStatistics reads = oldModel.stop();
    showRefusedRollback();
    showModels(1, newModel);

    reads.add(newModel.stop());
    stream.stop();

    printHeading("Count recent orders, change the window from 15 to 30 minutes, and roll back");
    new WindowDemo(client, line -> print("%s", line)).run();
    output.accept("");
    return new Result(
        reads.getSuccessCount() + reads.getFailureCount(),
        reads.getFailureCount(),
        reads.getPercentileMillis(50),
        reads.getPercentileMillis(99),
        streamedRowCount.get(),
        oldModel.getWrongAnswerCount() + newModel.getWrongAnswerCount());
  }

  private void loadRestaurants(SourceWriter writer) {
    int rowCount = RestaurantData.RESTAURANT_COUNT;
    long nowMicros = client.getClusterTimeMicros();
    for (int from = 0; from < rowCount; from += LOAD_BATCH_SIZE) {
      writer.write(
          IntStream.range(from, Math.min(rowCount, from + LOAD_BATCH_SIZE))
              .mapToObj(id -> RestaurantData.createRow(id, nowMicros))
              .toList(),
          ClientRequest.WriteKind.LOAD);
    }
    admin.call(
        new AdminRequest.SealLoad(
            RestaurantData.SOURCE,
            1,
            rowCount,
            rowCount,
            null,
            Timestamps.toInstant(nowMicros),
            false));
    admin.waitUntilReady(List.of(Unit.SECONDS.getGenerationName()), states -> {});
    print(
        "Loaded %,d restaurants. The values below are restaurant %d's.",
        rowCount, RestaurantData.EXAMPLE_ID);
  }

  private PoissonDriver startStream(SourceWriter writer, AtomicLong rowCount) {
    EventLoop loop = network.createLoop("demo-stream");
    return new PoissonDriver(
        loop,
        RunSchedule.ofSeconds(System.nanoTime(), 0, 3600, 3600),
        WRITES_PER_SECOND,
        Duration.ofSeconds(30),
        new SplittableRandom(),
        call -> {
          var _ =
              writer
                  .writeAsync(createRandomRows(ROWS_PER_WRITE))
                  .whenCompleteAsync(
                      (result, error) -> {
                        if (error == null) {
                          rowCount.addAndGet(ROWS_PER_WRITE);
                          call.recordSuccess();
                        } else {
                          call.recordFailure(error);
                        }
                      },
                      loop::execute);
        });
  }

  private List<Map<String, Object>> createRandomRows(int rowCount) {
    long nowMicros = client.getClusterTimeMicros();
    return new SplittableRandom()
        .ints(rowCount, 0, RestaurantData.RESTAURANT_COUNT)
        .mapToObj(id -> RestaurantData.createRow(id, nowMicros))
        .toList();
  }

  private DemoModel deployModel(String name, Unit unit) {
    String reference = unit.getGenerationName() + ":prep_time";
    Manifest manifest = admin.call(new AdminRequest.CreateManifest(List.of(reference), false));
    long epoch = promote(manifest.id());
    print("The %s's manifest pins %s, and is active from epoch %d.", name, reference, epoch);
    EventLoop loop = network.createLoop("demo-model-" + unit.generation);
    GenlockClient modelClient =
        GenlockClient.create(cluster.getStoreAddresses(), ClientOptions.DEFAULT, network, loop);
    return new DemoModel(name, unit, modelClient.openReader(DEPLOYMENT, manifest), loop);
  }

  private void showBackfill(Unit unit) {
    AtomicInteger shownWidth = new AtomicInteger(-1);
    admin.waitUntilReady(
        List.of(unit.getGenerationName()),
        states -> {
          StatusReply.View view = states.getFirst();
          boolean ready = view.state() == GenerationState.READY;
          int width = (int) (view.backfillProgress() * PROGRESS_BAR_WIDTH);
          if (ready || shownWidth.get() < 0 || width >= shownWidth.get() + PROGRESS_BAR_WIDTH / 5) {
            shownWidth.set(width);
            print(
                "%s [%s%s] %3.0f%% %s",
                unit.getGenerationName(),
                "#".repeat(width),
                ".".repeat(PROGRESS_BAR_WIDTH - width),
                100 * view.backfillProgress(),
                view.state());
          }
        });
  }

  private void killStoreNode(SourceWriter writer) {
    LocalNode node = cluster.getNodes(NodeRole.STORE).getFirst();
    print("kill -9 %d (%s)", node.findProcess().orElseThrow().pid(), node.getId());
    long startNanos = System.nanoTime();
    cluster.killNode(node.getId());
    // So many random keys reach every shard.
    writer.write(createRandomRows(1000));
    print(
        "Reads moved to the other replicas. Writes resumed after %.1f s.",
        (System.nanoTime() - startNanos) / 1e9);
  }

  private void showRefusedRollback() {
    admin.call(new AdminRequest.StopView(RestaurantData.VIEW, Unit.SECONDS.generation, true));
    print("The new model is promoted again and the old one is shut down.");
    print(
        "An operator forces %s to stop, so its values begin to age.",
        Unit.SECONDS.getGenerationName());
    try {
      rollBack();
    } catch (GenlockException refusal) {
      if (refusal.getCode() != ErrorCode.GENERATION_NOT_MAINTAINED) {
        throw refusal;
      }
      print("The rollback is refused with %s:", refusal.getCode());
      refusal.getMessage().lines().forEach(line -> print("  %s", line));
      return;
    }
    checkExpectation(false, "the rollback to a stopped generation was accepted");
  }

  private long promote(String manifestId) {
    return admin
        .call(new AdminRequest.PromoteDeployments(Map.of(DEPLOYMENT, manifestId), null))
        .epoch();
  }

  private RolloutReply rollBack() {
    return admin.call(new AdminRequest.Rollback(List.of(DEPLOYMENT), null, null, false));
  }

  /** Lets the load run for {@code seconds}, and then prints what each model receives. */
  private void showModels(int seconds, DemoModel... models) {
    RunSchedule.sleepUntil(System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds));
    for (DemoModel model : models) {
      print("  %s", model.describe());
    }
  }

  private static void checkExpectation(boolean condition, String message) {
    if (!condition) {
      throw new GenlockException(ErrorCode.INTERNAL, message);
    }
  }

  private void printHeading(String title) {
    output.accept("");
    output.accept(formatHeading(++stepNumber, title));
  }

  private static String formatHeading(int number, String title) {
    return "[%d/%d] %s".formatted(number, STEP_COUNT, title);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void print(String format, Object... arguments) {
    output.accept("      " + String.format(Locale.ROOT, format, arguments));
  }
}
