package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.Output;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Segment;
import dev.genlock.history.file.Tables;
import dev.genlock.history.file.WatermarkSample;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a cluster step by step, and notes what a training set may say for times in and between
 * the steps. The oracle is serving itself, and for a key that is written throughout, the times of
 * its writes.
 *
 * <p>The seed fixes the steps, their rows and the order of the rows' times. Labels are placed by
 * the store nodes' own clocks, so no check depends on how long anything takes.
 */
final class HistoryScenario implements AutoCloseable {
  static final int KEY_COUNT = 12;
  static final String ERASED_KEY = "key-to-erase";

  private static final String HISTORY_NODE = "history-1";
  private static final long VISIT_STALENESS_MICROS = 2_000_000;
  private static final long VISIT_RETENTION_MICROS = 3_000_000;

  /** With {@code delayed}, each reshard makes the keyspaces delayed. */
  static final String CACHE_MODE = System.getProperty("genlock.history.caches", "none");

  private static final String DEFINITIONS =
      """
   entities:
     - {name: customer, key: customer_id, type: string}
     - {name: zone, key: zone_id, type: int64}
   sources:
     - {name: stats, entities: [customer], timestamp_field: time, initial_load: none,
        max_lag: never, columns: [{name: amount, type: int64}]}
     - {name: ticks, entities: [customer], timestamp_field: time, initial_load: none,
        max_lag: never, columns: [{name: amount, type: int64}]}
     - {name: visits, entities: [customer], timestamp_field: time, initial_load: none,
        max_lag: never, retention: 3s, columns: [{name: amount, type: int64}]}
     - {name: orders, timestamp_field: time, event_id: order_id, max_lag: 1h, max_idle: 1h,
        groupings: [{entities: [customer], retention: 9d}, {entities: [zone], retention: 9d}],
        columns: [{name: order_id, type: int64}, {name: amount, type: int64}]}
   views:
     - {name: stat, source: stats, max_staleness: 1d,
        features: [{name: amount, type: int64, expression: "amount * 2"}]}
     - {name: tick, source: ticks, max_staleness: 1d,
        features: [{name: amount, type: int64, expression: amount}]}
     - {name: visit, source: visits, max_staleness: 2s,
        features: [{name: amount, type: int64, expression: amount}]}
     - {name: by_customer, source: orders, group_by: [customer], max_staleness: 1h,
        features: [{name: amount, type: int64, function: sum, expression: amount, window: 1d}]}
     - {name: by_zone, source: orders, group_by: [zone], max_staleness: 1h,
        features: [{name: amount, type: int64, function: sum, expression: amount, window: 1d}]}
   """;

  private static final List<String> VIEWS =
      List.of("stat", "tick", "visit", "by_customer", "by_zone");
  private static final int TICK_INDEX = 1;
  private static final int VISIT_INDEX = 2;
  private static final int ZONE_INDEX = 4;

  private final Path manifestFile;
  final GenlockClient client;
  private final FeatureReader reader;
  private final TestCluster cluster;
  private final Path directory;
  private final Random random;
  private final List<Label> labels = new ArrayList<>();
  private final List<Tick> ticks = new CopyOnWriteArrayList<>();
  private final List<Map<String, Object>> orders = new ArrayList<>();
  private final List<Visit> visits = new ArrayList<>();
  private final StoreClocks clocks;
  private final Instant startTime = Instant.now();

  /** The newest time of a row of stats, which each step advances. */
  private Instant rowTime = startTime.minus(Duration.ofHours(12));

  private final CompletableFuture<Void> ticker;
  private final CompletableFuture<Void> loggedReads;
  private volatile boolean isClosed;
  private List<List<String>> state;
  private long lastAmount;
  private boolean isErased;

  /** Whether the history node may be missing changes. */
  private boolean allowsGaps;

  /** {@code states} are the served values that the time may have had, by key and view. */
  private record Label(
      String step, long timeMicros, List<List<List<String>>> states, boolean allowsGaps) {}

  /** The write of all keys whose amount is the index of the tick. */
  private record Tick(long sentMicros, CompletableFuture<Long> acknowledgedMicros) {}

  /** A row of key 1 that expires, with the bounds of its commit and of its removal. */
  private static final class Visit {
    long eventMicros;
    long sentMicros;
    long acknowledgedMicros;
    long keptUntilMicros;
    long removedSinceMicros = Long.MAX_VALUE;
  }

  HistoryScenario(TestCluster cluster, long seed) throws IOException {
    this.cluster = cluster;
    directory = cluster.getProcesses().getDirectory();
    random = new Random(seed);
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("features.yaml"), DEFINITIONS), "--wait");
    client = cluster.connectClient();
    cluster.runForJson(
        "load", "orders@1", writeFile(List.of(createOrder())), "--complete-since", "beginning");
    manifestFile = directory.resolve("manifest.json");
    cluster.runForJson(
        Stream.concat(
                Stream.of("manifest", "create", "-o", manifestFile),
                VIEWS.stream().map(view -> view + "@1:*"))
            .toArray());
    cluster.runForJson("promote", "eta=" + manifestFile);
    cluster.runForJson("deployment", "log", "eta", "--sample=1");
    reader = client.openReader("eta", Manifest.read(manifestFile));
    await().until(() -> readState(), next -> !next.toString().contains("INCOMPLETE"));
    clocks = new StoreClocks(cluster.getProcesses().getStoreAddresses());
    waitForWatermarks();
    state = readState();
    SourceWriter writer = client.openWriter("ticks", 1, null);
    ticker = CompletableFuture.runAsync(() -> writeTicks(writer), Thread::startVirtualThread);
    loggedReads = CompletableFuture.runAsync(this::readRepeatedly, Thread::startVirtualThread);
  }

  static Map<String, Object> getKeys(int keyIndex) {
    return Map.of(
        "customer_id", keyIndex == 0 ? ERASED_KEY : "key-" + keyIndex, "zone_id", keyIndex % 3);
  }

  /** Logs reads that overlap the steps. */
  private void readRepeatedly() {
    while (!isClosed) {
      var _ = readState();
      waitUntil(client.getClusterTimeMicros() + 70_000);
    }
  }

  private void writeTicks(SourceWriter writer) {
    while (!isClosed) {
      long amount = ticks.size();
      Tick tick = new Tick(clocks.readTimes().getMin(), new CompletableFuture<>());
      ticks.add(tick);
      writer.write(
          IntStream.range(1, KEY_COUNT)
              .mapToObj(key -> createRow(key, startTime.plusMillis(amount), amount))
              .toList());
      tick.acknowledgedMicros.complete(clocks.readTimes().getMax());
      waitUntil(tick.sentMicros + 30_000);
    }
  }

  private static Map<String, Object> createRow(int keyIndex, Instant time, long amount) {
    return new HashMap<>(
        Map.of(
            "customer_id",
            getKeys(keyIndex).get("customer_id"),
            "time",
            time.toString(),
            "amount",
            amount));
  }

  private Map<String, Object> createOrder() {
    Map<String, Object> order =
        createRow(selectKey(), startTime.minusSeconds(random.nextInt(3600)), ++lastAmount);
    order.putAll(Map.of("order_id", lastAmount, "zone_id", random.nextInt(3)));
    orders.add(order);
    return order;
  }

  private int selectKey() {
    return random.nextInt(isErased ? 1 : 0, KEY_COUNT);
  }

  /** Returns rows for about half of the keys. Some are older than the stored ones. */
  private List<Map<String, Object>> createRows(int maxAgeMillis) {
    return IntStream.generate(this::selectKey)
        .limit(KEY_COUNT)
        .distinct()
        .mapToObj(
            key -> createRow(key, rowTime.minusMillis(random.nextInt(maxAgeMillis)), ++lastAmount))
        .toList();
  }

  private Path writeFile(List<Map<String, Object>> rows) throws IOException {
    return Files.write(
        directory.resolve("rows.jsonl"),
        rows.stream().map(Output.MAPPER::writeValueAsString).toList());
  }

  void pushRows() throws Exception {
    runStep(
        "push",
        () -> {
          List<Map<String, Object>> rows = createRows(2000);
          rows.getFirst().put("_delete", random.nextBoolean());
          client.openWriter("stats", 1, null).write(rows);
        });
  }

  void correctRows() throws Exception {
    runStep("correct", () -> client.openWriter("stats", 1, null).overwrite(createRows(3_600_000)));
  }

  void replaceRows() throws Exception {
    runStep(
        "replace",
        () ->
            cluster.runWhenAvailable(
                "load",
                "stats@1",
                writeFile(createRows(1000)),
                "--mode=replace",
                "--as-of=" + rowTime,
                "--max-delete-fraction=1"));
  }

  void rollBackRows() throws Exception {
    runStep("roll back", () -> cluster.runWhenAvailable("source", "rollback", "stats@1"));
  }

  /** Adds an event, and then corrects or retracts an earlier one. */
  void changeEvents() throws Exception {
    SourceWriter writer = client.openWriter("orders", 1, null);
    runStep("add an event", () -> writer.write(List.of(createOrder())));
    Map<String, Object> order = new HashMap<>(orders.get(random.nextInt(orders.size())));
    order.putAll(Map.of("amount", ++lastAmount, "_delete", random.nextBoolean()));
    runStep("change an event", () -> writer.write(List.of(order)));
  }

  /** Writes a row of key 1 that expires in a later step. */
  void pushExpiringRow() throws Exception {
    runStep(
        "push an expiring row",
        () -> {
          SourceWriter writer = client.openWriter("visits", 1, null);
          Visit visit = new Visit();
          visit.sentMicros = clocks.readTimes().getMin();
          visit.eventMicros = visit.sentMicros;
          writer.write(
              List.of(createRow(1, Timestamps.toInstant(visit.eventMicros), visits.size())));
          visit.acknowledgedMicros = clocks.readTimes().getMax();
          visit.keptUntilMicros = visit.eventMicros + VISIT_RETENTION_MICROS;
          visits.add(visit);
        });
  }

  /** Takes one step for each status of the last expiring row that is still to come. */
  void expireRow() throws Exception {
    for (Set<String> statuses : List.of(Set.of("STALE", "NOT_FOUND"), Set.of("NOT_FOUND"))) {
      runStep(
          "expire",
          () ->
              await()
                  .atMost(Duration.ofMinutes(2))
                  .pollInSameThread()
                  .until(() -> statuses.contains(observeState().get(1).get(VISIT_INDEX))));
    }
  }

  void killStore(int number) throws Exception {
    cluster.waitUntilReplicated();
    runStep(
        "kill a store",
        () -> {
          cluster.getProcesses().killNode("store-" + number);
          cluster.getProcesses().launchNode("store-" + number);
        });
  }

  void stopHistoryNode() {
    waitForHistory();
    allowsGaps = true;
    cluster.getProcesses().killNode(HISTORY_NODE);
  }

  void startHistoryNode() {
    cluster.getProcesses().startNode(HISTORY_NODE);
    allowsGaps = false;
    waitForHistory();
  }

  /** Restarts the node on the open segments of release 0.4.0, which record no removals. */
  void resumeSegmentsWithoutRemovals() throws IOException {
    stopHistoryNode();
    HistoryDirectory history = openHistory();
    HistoryDirectory.Version version = Objects.requireNonNull(history.findNewestVersion());
    List<HistoryIndex.ShardStream> streams = version.index().streams();
    for (HistoryIndex.ShardStream stream : streams) {
      Objects.requireNonNullElse(stream.openSegments(), new HashMap<Integer, Segment>())
          .replaceAll(
              (_, open) ->
                  new Segment(
                      open.id(),
                      open.streamId(),
                      open.startMicros(),
                      open.versionId(),
                      open.scanEndMicros(),
                      false));
    }
    assertThat(history.createIndex(version.number() + 1, version.index())).isTrue();
    startHistoryNode();

    HistoryIndex index = history.readNewestIndex();
    HistoryIndex.Source expiring =
        index.sources().stream()
            .filter(source -> source.definition().name().equals("visits"))
            .findAny()
            .orElseThrow();
    assertThat(index.streams())
        .map(HistoryIndex.ShardStream::openSegments)
        .filteredOn(segments -> segments != null && segments.containsKey(expiring.id()))
        .isNotEmpty()
        .allMatch(segments -> segments.get(expiring.id()).hasRemovals());
  }

  void reshardKeyspaces(int shardCount) throws Exception {
    runStep(
        "reshard",
        () -> {
          for (int keyspaceId = 1; keyspaceId <= 2; keyspaceId++) {
            cluster.runWhenAvailable(
                "keyspace", "pin", keyspaceId, "--shards", shardCount, "--caches", CACHE_MODE);
          }
          await()
              .atMost(Duration.ofMinutes(2))
              .pollInSameThread()
              .until(
                  () ->
                      client.callAdmin(new AdminRequest.GetKeyspaces()).keyspaces().stream()
                          .allMatch(
                              keyspace ->
                                  keyspace.shardCount() == shardCount
                                      && keyspace.reshardPhase() == null));
        });
  }

  /** Erases key 0, which no later step writes. */
  void eraseKey() throws Exception {
    isErased = true;
    orders.removeIf(order -> ERASED_KEY.equals(order.get("customer_id")));
    runStep("erase", () -> cluster.runWhenAvailable("erase", "customer=" + ERASED_KEY));
  }

  /** Runs a step that changes each feature at most once. */
  void runStep(String name, ThrowingRunnable step) throws Exception {
    List<List<String>> before = state;
    rowTime = rowTime.plusMillis(500);
    long startMicros = clocks.awaitBoundary();
    step.run();
    state = observeState();
    long endMicros = clocks.awaitBoundary();
    // A reshard leaves a short gap for the keys that are written meanwhile, and so does a scan.
    boolean mayLeaveGap = allowsGaps || List.of("reshard", "kill a store").contains(name);
    for (int count = 0; count < 10; count++) {
      // A draw between two times would consume a varying amount of the random sequence.
      long micros = startMicros + (long) (random.nextDouble() * (endMicros - startMicros));
      labels.add(new Label("during " + name, micros, List.of(before, state), mayLeaveGap));
    }
    labels.add(new Label("after " + name, endMicros, List.of(state), mayLeaveGap));
    if (List.of("replace", "roll back", "reshard", "kill a store").contains(name)) {
      waitForHistory();
    }
  }

  /** Reads the state, and notes whether the last expiring row is still there. */
  private List<List<String>> observeState() {
    long startMicros = clocks.readTimes().getMin();
    List<List<String>> served = readState();
    if (!visits.isEmpty()) {
      Visit visit = visits.getLast();
      if (served.get(1).get(VISIT_INDEX).equals("NOT_FOUND")) {
        visit.removedSinceMicros = Math.min(visit.removedSinceMicros, clocks.readTimes().getMax());
      } else {
        // A removal counts from the start of its commit, during which reads still get the row.
        visit.keptUntilMicros = Math.max(visit.keptUntilMicros, findLastTickMicros(startMicros));
      }
    }
    return served;
  }

  /**
   * Returns the start of the last tick that had ended by a time. It wrote to the shard of key 1, so
   * every entry that the shard had begun before it was committed by then.
   */
  private long findLastTickMicros(long timeMicros) {
    return ticks.stream()
        .filter(tick -> tick.acknowledgedMicros.getNow(Long.MAX_VALUE) < timeMicros)
        .mapToLong(Tick::sentMicros)
        .max()
        .orElse(0);
  }

  /** Returns once the history node has published the present, with its scans. */
  private void waitForHistory() {
    long timeMicros = clocks.readTimes().getMax();
    HistoryDirectory history = openHistory();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            history::readNewestIndex,
            index ->
                allowsGaps
                    || index.sources().stream()
                        .allMatch(source -> index.computeRecordedMicros(source) >= timeMicros));
  }

  /** Returns once the history has the watermarks that make the aggregates complete. */
  private void waitForWatermarks() {
    HistoryDirectory history = openHistory();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              HistoryIndex index = history.readNewestIndex();
              Set<Integer> completeIds = new HashSet<>();
              for (HistoryIndex.Source source : index.sources()) {
                history.readBlocks(
                    index,
                    Tables.getWatermarkTable(source.id()),
                    Long.MIN_VALUE,
                    Long.MAX_VALUE,
                    block -> {
                      if (WatermarkSample.fromBlock(block).watermark().completeSinceMicros() <= 0) {
                        completeIds.add(source.id());
                      }
                    });
              }
              return completeIds.size() == 2;
            });
    waitForHistory();
  }

  private HistoryDirectory openHistory() {
    return new HistoryDirectory(
        DataLocation.parse(client.callAdmin(new AdminRequest.GetHistoryNode()).location()));
  }

  interface ThrowingRunnable {
    void run() throws Exception;
  }

  private void waitUntil(long timeMicros) {
    while (client.getClusterTimeMicros() < timeMicros) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  List<List<String>> readState() {
    return readState(null);
  }

  List<List<String>> readState(@Nullable String requestId) {
    FeatureBatch batch =
        reader.getVectors(
            reader
                .convertKeys(
                    IntStream.range(0, KEY_COUNT).mapToObj(HistoryScenario::getKeys).toList())
                .setRequestId(requestId));
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(batch::getVector)
        .map(
            vector ->
                IntStream.range(0, VIEWS.size())
                    .mapToObj(
                        view ->
                            String.valueOf(
                                vector.isPresent(view)
                                    ? vector.getValue(view)
                                    : vector.getStatus(view)))
                    .toList())
        .toList();
  }

  /**
   * Builds a training set for all noted times, checks each value, and returns how many are
   * INCOMPLETE.
   */
  int checkTrainingSet(String location) throws IOException {
    List<String> lines = new ArrayList<>(List.of("customer_id,zone_id,event_time"));
    for (Label label : labels) {
      IntStream.range(0, KEY_COUNT)
          .mapToObj(HistoryScenario::getKeys)
          .forEach(
              keys ->
                  lines.add(
                      keys.get("customer_id")
                          + ","
                          + keys.get("zone_id")
                          + ","
                          + Timestamps.toInstant(label.timeMicros)));
    }
    Path output = directory.resolve("train.csv");
    waitForHistory();
    CommandResult result =
        CommandResult.runCommand(
            "training-set",
            "--manifest",
            manifestFile,
            "--history",
            location,
            "--entities",
            Files.write(directory.resolve("labels.csv"), lines),
            "-o",
            output);
    result.assertSuccess();
    List<String> rows = Files.readAllLines(output);
    assertThat(rows).hasSameSizeAs(lines);
    int gapCount = 0;
    for (int row = 0; row < rows.size() - 1; row++) {
      String[] cells = rows.get(row + 1).split(",", -1);
      Label label = labels.get(row / KEY_COUNT);
      for (int view = 0; view < VIEWS.size(); view++) {
        String value = cells[3 + view].isEmpty() ? cells[3 + VIEWS.size() + view] : cells[3 + view];
        if (label.allowsGaps && value.equals("INCOMPLETE")) {
          assertThat(result.stderr()).contains(" " + VIEWS.get(view) + " is INCOMPLETE in ");
          gapCount++;
        } else {
          assertThat(value)
              .as("%s %s in %s", VIEWS.get(view), label.step, rows.get(row + 1))
              .isIn(listExpectedValues(label, row % KEY_COUNT, view));
        }
      }
    }
    return gapCount;
  }

  private List<String> listExpectedValues(Label label, int keyIndex, int view) {
    long timeMicros = label.timeMicros;
    if (keyIndex == 0 && isErased && view != ZONE_INDEX) {
      return List.of(view < 3 ? "NOT_FOUND" : "0");
    } else if (keyIndex > 0 && view == TICK_INDEX) {
      long first =
          ticks.stream()
                  .filter(tick -> tick.acknowledgedMicros.getNow(Long.MAX_VALUE) <= timeMicros)
                  .count()
              - 1;
      return LongStream.range(
              first, ticks.stream().filter(tick -> tick.sentMicros <= timeMicros).count())
          .mapToObj(amount -> amount < 0 ? "NOT_FOUND" : Long.toString(amount))
          .toList();
    } else if (keyIndex == 1 && view == VISIT_INDEX) {
      return listExpectedVisits(timeMicros);
    }
    return label.states.stream().map(served -> served.get(keyIndex).get(view)).toList();
  }

  private List<String> listExpectedVisits(long timeMicros) {
    List<String> values = new ArrayList<>(List.of("NOT_FOUND"));
    for (int index = 0;
        index < visits.size() && visits.get(index).sentMicros <= timeMicros;
        index++) {
      Visit visit = visits.get(index);
      // A store ignores a row that has expired on its way.
      boolean mayBeIgnored = visit.acknowledgedMicros - visit.eventMicros > VISIT_RETENTION_MICROS;
      if (visit.acknowledgedMicros <= timeMicros && !mayBeIgnored) {
        values.clear();
      }
      if (timeMicros < visit.removedSinceMicros) {
        values.add(
            timeMicros - visit.eventMicros > VISIT_STALENESS_MICROS
                ? "STALE"
                : Integer.toString(index));
      }
      if (timeMicros > visit.keptUntilMicros) {
        values.add("NOT_FOUND");
      }
    }
    return values;
  }

  @Override
  public void close() {
    isClosed = true;
    try (client;
        clocks) {
      ticker.join();
      loggedReads.join();
    }
  }

  /** Reads a large batch with a client of its own, which it closes at once. */
  void readAndClose(String requestId) {
    try (GenlockClient job = cluster.connectClient()) {
      FeatureReader jobReader = job.openReader("eta", Manifest.read(manifestFile));
      List<Map<String, Object>> keys =
          IntStream.range(1, 2001).mapToObj(HistoryScenario::getKeys).toList();
      var _ = jobReader.getVectors(jobReader.convertKeys(keys).setRequestId(requestId));
    }
  }
}
