package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.simulator.machine.Scheduler;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No command fills a disk: it ends or is refused, and another source is served meanwhile. */
class DiskCapacityTest extends SourceClusterFixture {
  private static final long SEGMENT_BYTES = 256 << 10;
  private static final int ROW_COUNT = 4000;
  private static final int BATCH_ROW_COUNT = 100;
  private static final String TEXT = "x".repeat(1000);
  private static final long TABLE_BYTES = ROW_COUNT * 1050L;
  private static final long RESTART_DELAY_NANOS = 2_000_000_000;

  private final AtomicInteger stopCount = new AtomicInteger();
  private SourceWriter otherWriter;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void backfillOfALoadedTableEndsOnADiskThatCannotLogIt(int loopCount) {
    startLimitedCluster(1, loopCount, TABLE_BYTES * 19 / 10);
    replaceRows(ROW_COUNT);

    assertThat(backfillView("lengths")).isEqualTo(GenerationState.READY);
    assertClusterIsHealthy();
  }

  @Test
  void oversizedReplaceLoadIsRefusedAndLeavesRoomForTheNext() {
    startLimitedCluster(1, 2, TABLE_BYTES);

    CompletableFuture<DataChangeReply> load = startReplace(2 * ROW_COUNT);
    runUntil(load::isDone);

    assertRefusedForDisk(load);
    runForMillis(35_000);
    replaceRows(ROW_COUNT / 4);
    assertClusterIsHealthy();
  }

  @Test
  void reshardWhoseCopyDoesNotFitIsCancelled() {
    startLimitedCluster(1, 2, 5 * TABLE_BYTES);
    IntStream.range(0, 3).forEach(_ -> replaceRows(ROW_COUNT));
    List<Integer> shardIds = cluster.getImage().keyspaces().get(1).shardIds();

    callAdmin(new AdminRequest.ReshardKeyspace(1, 12));
    runUntil(() -> cluster.getImage().keyspaces().get(1).reshard() == null);

    assertThat(cluster.getImage().keyspaces().get(1).shardIds()).isEqualTo(shardIds);
    assertClusterIsHealthy();
  }

  /** The erasure removes more archived rows than one loop keeps in memory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void erasureNeedsRoomForOnlyOneShard(int loopCount) {
    int rowCount = 20_000;
    startLimitedCluster(1, loopCount, Long.MAX_VALUE / 4);
    IntStream.range(0, 3).forEach(_ -> replaceRows(rowCount, "x".repeat(50)));
    runForMillis(3000);
    setCapacity(getStore(1).getDisk().measureUsedBytes() * 14 / 10);
    runForMillis(11_000);

    List<String> keys = IntStream.range(0, rowCount * 9 / 20).mapToObj(String::valueOf).toList();
    long epoch = callAdmin(new AdminRequest.Erase(Map.of("customer", keys))).epoch();
    runUntil(
        () -> callAdmin(new AdminRequest.GetErasure(epoch)).state() == ErasureReply.State.PURGED);

    assertClusterIsHealthy();
  }

  @Test
  void streamStopsGrowingWhileOverwritesAndSmallSourcesContinue() {
    startLimitedCluster(1, 2, TABLE_BYTES);

    CompletableFuture<?> write = CompletableFuture.completedFuture(null);
    for (int key = KEY_COUNT; !write.isCompletedExceptionally(); key += 10) {
      write = writer.writeAsync(createRows(key, 10, TEXT));
      runUntil(write::isDone);
    }

    assertRefusedForDisk(write);
    for (int count = 0; count < 300; count++) {
      awaitResult(writer.writeAsync(createRows(KEY_COUNT, 10, TEXT)));
    }
    assertClusterIsHealthy();
  }

  @Test
  void streamStopsNoFollowerOfAPrimaryWithALargerDisk() {
    startLimitedCluster(1, 2, TABLE_BYTES);
    setCapacity(getStore(1), 10 * TABLE_BYTES);

    for (int key = KEY_COUNT; key < 2 * ROW_COUNT && stopCount.get() == 0; key += 10) {
      CompletableFuture<?> write = writer.writeAsync(createRows(key, 10, TEXT));
      runUntil(() -> write.isDone() || stopCount.get() > 0);
      // The budget is updated once per tick, so the growth in a tick must be below the reserve.
      runForMillis(25);
    }

    assertClusterIsHealthy();
  }

  @Test
  void streamThatAFollowerStoppedContinuesOnceItsDiskIsEnlarged() {
    startLimitedCluster(1, 2, 10 * TABLE_BYTES);
    setCapacity(getStore(2), TABLE_BYTES);
    runForMillis(11_000);
    CompletableFuture<?> write = CompletableFuture.completedFuture(null);
    int key = KEY_COUNT;
    for (; !write.isCompletedExceptionally(); key += 10) {
      write = writer.writeAsync(createRows(key, 10, TEXT));
      runUntil(write::isDone);
      runForMillis(25);
    }
    runForMillis(1000);

    for (int count = 0; count < 30; count++) {
      write = writer.writeAsync(createRows(key++, 1, TEXT));
      runUntil(write::isDone);
      assertRefusedForDisk(write);
      assertThat(write.exceptionNow()).hasMessageContaining("node store-2 ");
    }
    setCapacity(getStore(2), 10 * TABLE_BYTES);
    runForMillis(1500);

    awaitResult(writer.writeAsync(createRows(key, BATCH_ROW_COUNT, TEXT)));
    assertClusterIsHealthy();
  }

  @Test
  void smallSourcesLeaveRoomForAnErasure() {
    startLimitedCluster(1, 2, TABLE_BYTES);
    awaitResult(otherWriter.writeAsync(createRows(0, KEY_COUNT, "value")));
    List<SourceWriter> writers =
        IntStream.range(0, 50).mapToObj(index -> createSource("small" + index)).toList();
    CompletableFuture<?> write = CompletableFuture.completedFuture(null);
    for (int index = 0; !write.isCompletedExceptionally(); index++) {
      write = writers.get(index % writers.size()).writeAsync(createRows(5 * index, 5, TEXT));
      runUntil(write::isDone);
    }

    long epoch = callAdmin(new AdminRequest.Erase(Map.of("customer", List.of("1000")))).epoch();
    runForMillis(60_000);

    assertThat(callAdmin(new AdminRequest.GetErasure(epoch)).state())
        .isEqualTo(ErasureReply.State.PURGED);
    assertRefusedForDisk(write);
    assertClusterIsHealthy();
  }

  /** The retired rows stay in the checkpoints for a while, so their space is not free at once. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, false", "4, true"})
  void spaceOfARetiredSourceCanBeUsedAtOnce(int keptRowRatio, boolean isLoad) {
    startLimitedCluster(1, 2, 3 * TABLE_BYTES);
    SourceWriter retiredWriter = createSource("retired");
    SourceWriter keptWriter = createSource("kept");
    int rowCount = 0;
    for (CompletableFuture<?> write = writeAllKeys(); !write.isCompletedExceptionally(); ) {
      boolean isRetired = rowCount / 20 % (1 + keptRowRatio) == 0;
      write = (isRetired ? retiredWriter : keptWriter).writeAsync(createRows(rowCount, 20, TEXT));
      rowCount += 20;
      runUntil(write::isDone);
      runForMillis(10);
    }
    runForMillis(15_000);
    int newRowCount = rowCount / (1 + keptRowRatio) * 6 / 10;

    long deadlineNanos = scheduler.getNowNanos() + TimeUnit.MINUTES.toNanos(2);
    callAdmin(new AdminRequest.RetireSource("retired", 1, true));
    // The rows are dropped once no client can read the source's view.
    CompletableFuture<?> write;
    do {
      runForMillis(100);
      write = keptWriter.writeAsync(createRows(-KEY_COUNT, KEY_COUNT, "value"));
      runUntil(write::isDone);
    } while (write.isCompletedExceptionally() && scheduler.getNowNanos() < deadlineNanos);
    if (isLoad) {
      replaceRows(newRowCount);
    } else {
      for (int key = 0; key < newRowCount; key += 20) {
        awaitResult(writer.writeAsync(createRows(key, 20, TEXT)));
      }
    }

    assertClusterIsHealthy();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void randomCommandsStopNoNode(int seed) {
    startLimitedCluster(seed, seed % 4, (2 + seed % 3) * TABLE_BYTES / 2);
    var random = scheduler.splitRandom();

    for (int step = 0; step < 8; step++) {
      int rowCount = random.nextInt(ROW_COUNT / 8, ROW_COUNT / 2);
      CompletableFuture<?> command =
          switch (random.nextInt(5)) {
            case 0 -> startReplace(rowCount);
            case 1 -> writer.writeAsync(createRows(random.nextInt(ROW_COUNT), rowCount / 4, TEXT));
            case 2 -> client.callAdminAsync(createView("view" + step));
            case 3 ->
                client.callAdminAsync(new AdminRequest.ReshardKeyspace(1, random.nextInt(3, 9)));
            default ->
                client.callAdminAsync(
                    new AdminRequest.Erase(Map.of("customer", List.of(String.valueOf(step)))));
          };
      runUntil(command::isDone);
      runForMillis(random.nextInt(1500));
    }

    assertClusterIsHealthy();
  }

  @Test
  void nodeWhoseDiskWasFilledFromOutsideRejoinsOnceThereIsRoom() {
    startLimitedCluster(1, 2, 2 * TABLE_BYTES);
    replaceRows(ROW_COUNT);
    setCapacity(getStore(1), TABLE_BYTES / 2);
    var _ = writeAllKeys();
    runUntil(() -> stopCount.get() > 0);

    setCapacity(getStore(1), 2 * TABLE_BYTES);
    runForMillis(15_000);
    stopCount.set(0);

    assertClusterIsHealthy();
  }

  @Test
  void nodeWithoutRoomForItsLogGivesUpItsPrimaries() {
    startLimitedCluster(1, 2, 2 * TABLE_BYTES);
    replaceRows(ROW_COUNT);
    setCapacity(getStore(1), getStore(1).getDisk().measureUsedBytes() + SEGMENT_BYTES / 2);

    runUntil(() -> !cluster.getImage().isLive("store-1"));

    awaitResult(writeAllKeys());
    assertThat(stopCount).hasValue(0);
    setCapacity(getStore(1), 2 * TABLE_BYTES);
    runUntil(() -> cluster.getImage().isLive("store-1"));
    assertClusterIsHealthy();
  }

  @Test
  void rebuildOnTooSmallADiskWaitsUntilItIsEnlarged() {
    startLimitedCluster(1, 2, 2 * TABLE_BYTES);
    replaceRows(ROW_COUNT);
    getStore(1).crash(false, RESTART_DELAY_NANOS);
    getStore(1).replaceDisk(true);
    setCapacity(getStore(1), TABLE_BYTES / 2);

    runForMillis(15_000);
    awaitResult(writeAllKeys());
    setCapacity(getStore(1), 2 * TABLE_BYTES);
    runUntil(
        () ->
            cluster.getImage().rosters().values().stream()
                .allMatch(roster -> roster.durable().size() == 3));

    assertClusterIsHealthy();
  }

  private void startLimitedCluster(int seed, int loopCount, long capacityBytes) {
    scheduler = new Scheduler(seed, null);
    shardLoopCount = loopCount;
    startCluster(3);
    otherWriter = createSource("other");
    setCapacity(capacityBytes);
    runForMillis(11_000);
  }

  private void setCapacity(long capacityBytes) {
    cluster.storeServers.forEach(store -> setCapacity(store, capacityBytes));
  }

  private void setCapacity(SimulatedStoreServer store, long capacityBytes) {
    store
        .getDisk()
        .setCapacity(
            capacityBytes,
            SEGMENT_BYTES,
            () -> {
              stopCount.incrementAndGet();
              store.crash(false, RESTART_DELAY_NANOS);
            });
  }

  private void replaceRows(int rowCount) {
    replaceRows(rowCount, TEXT);
  }

  private void replaceRows(int rowCount, String text) {
    assertThat(awaitResult(startReplace(rowCount, text)).state())
        .isEqualTo(DataChangeReply.State.SERVED);
  }

  private CompletableFuture<DataChangeReply> startReplace(int rowCount) {
    return startReplace(rowCount, TEXT);
  }

  private CompletableFuture<DataChangeReply> startReplace(int rowCount, String text) {
    Instant asOf = getNow();
    CompletableFuture<ReplaceLoad> load =
        client
            .getDataVersionClient()
            .beginReplaceAsync(
                writer,
                new AdminRequest.BeginReplace("orders", 1, asOf, asOf, rowCount, 0, 1.0, List.of()),
                AdminOptions.DEFAULT);
    for (int key = 0; key < rowCount; key += BATCH_ROW_COUNT) {
      List<Map<String, Object>> rows =
          createRows(key, Math.min(BATCH_ROW_COUNT, rowCount - key), text);
      load = load.thenCompose(started -> started.writeAsync(rows).thenApply(_ -> started));
    }
    return load.thenCompose(ReplaceLoad::sealAsync);
  }

  private static AdminRequest.Apply createView(String name) {
    String definition =
        """
        views:
        - {name: %1$s, source: orders, max_staleness: never,
           features: [{name: length, type: int64, expression: "size(text + '%1$s')"}]}
        """;
    return new AdminRequest.Apply(
        List.of(new AdminRequest.DefinitionFile("view.yaml", definition.formatted(name))));
  }

  private GenerationState backfillView(String name) {
    callAdmin(createView(name));
    runUntil(() -> getView(name).state() != GenerationState.BACKFILLING);
    return getView(name).state();
  }

  private ViewGeneration getView(String name) {
    return cluster.getImage().views().values().stream()
        .filter(view -> view.definition().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static void assertRefusedForDisk(CompletableFuture<?> call) {
    assertThat(call).isCompletedExceptionally();
    assertThat(call.exceptionNow())
        .hasMessageContaining("the disk of node store-")
        .isInstanceOfSatisfying(
            GenlockException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_MEMORY));
  }

  private void assertClusterIsHealthy() {
    runForMillis(5000);
    assertThat(stopCount).as("stops for a full disk").hasValue(0);
    awaitResult(otherWriter.writeAsync(createRows(0, KEY_COUNT, "value")));
    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.durable().size() == 3);
  }
}
