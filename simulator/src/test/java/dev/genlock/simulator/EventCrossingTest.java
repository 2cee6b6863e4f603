package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every read with a recomputation from the acknowledged events, while nodes fail and the
 * source is resharded, replaced, rolled back, erased, expired and restored from a backup.
 */
class EventCrossingTest extends EventClusterFixture {
  private static final int CUSTOMER_COUNT = 6;
  private static final int SHOP_COUNT = 3;
  private static final long SECOND = 1_000_000;

  /** The client's and a store's estimates of cluster time differ by up to about 70 ms here. */
  private static final long MAX_CLOCK_DIFFERENCE_MICROS = 100_000;

  private static final String VIEW =
      """
        - name: by_%1$s
          source: sales
          group_by: [%1$s]
          max_staleness: never
          features:
            - {name: count, type: int64, function: count, window: %3$ds, step: 1s}
            - {name: sum, type: float64, function: sum, expression: amount, filter: amount > 10.0,
               window: %3$ds, step: 1s}
            - {name: max, type: float64, function: max, expression: amount, window: %3$ds, step: 1s}
            - {name: recent_max, type: float64, function: max, expression: amount, window: 5s,
               step: 1s}
      """;

  /** A view without these has only states of a fixed size, so its large keys have heads. */
  private static final String VARIABLE_SIZE_FEATURES =
      """
            - {name: first, type: int64, function: first, expression: sale_id, window: %3$ds,
               step: 1s}
            - {name: others, type: list<string>, function: last_n, limit: 3,
               expression: "'#' + string(%2$s)", window: %3$ds, step: 1s}
            - {name: other_count, type: int64, function: distinct_count, expression: %2$s,
               window: %3$ds, step: 1s}
      """;

  private record Identity(long customer, long timeMicros, long id) {}

  private record Generation(FeatureReader byCustomer, FeatureReader byShop, long windowSeconds) {}

  private final List<Generation> generations = new ArrayList<>();
  private final List<Sale> sentSales = new ArrayList<>();
  private final Map<Object, Long> erasureMicrosById = new HashMap<>();
  private Map<Identity, Sale> served = new HashMap<>();

  /** The events of the version that a rollback restores, or null. */
  private Map<Identity, Sale> archived;

  private long asOfMicros = Long.MIN_VALUE;
  private boolean hasReplaced;
  private boolean hasHeads;
  private SplittableRandom random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("events.seedCount", 4));
  }

  static LongStream listCellSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("events.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEqualTheAcknowledgedEvents(long seed) {
    configure(seed);
    startEventCluster(3 + random.nextInt(3), formatViews(20));
    openGeneration(20);
    runSteps(20 + random.nextInt(40));
  }

  /** The delayed replicas keep dropping the groupings and copying them again. */
  @ParameterizedTest
  @MethodSource("listCellSeeds")
  void readsOfCellsEqualTheAcknowledgedEvents(long seed) {
    configure(seed);
    visibility = visibility.withMaxFanOut(2);
    startEventCluster(7, formatViews(20));
    openGeneration(20);
    for (int keyspaceId : cluster.getImage().keyspaces().keySet()) {
      callAdmin(
          new AdminRequest.PinKeyspace(keyspaceId, new Keyspace.Pin(null, CacheMode.DELAYED)));
    }
    runUntil(() -> cluster.getImage().rosters().values().stream().allMatch(Roster::isDelayed));
    new RandomPlacement(cluster).changeCellsUntil(Long.MAX_VALUE);
    runSteps(-1);

    assertThat(cluster.storeServers)
        .anyMatch(store -> store.getCount("genlock.store.source.copies") > 0);
  }

  private void configure(long seed) {
    random = new SplittableRandom(seed);
    hasHeads = seed % 2 == 0;
    shopRetention = "32s";
  }

  private void runSteps(int restoreStep) {
    for (int step = 0; step < 60; step++) {
      if (step == restoreStep) {
        restoreBackup();
      }
      switch (random.nextInt(16)) {
        case 0, 1 -> crashStore();
        case 2 -> startReshard();
        case 3 -> eraseKey();
        case 4 -> switchVersion();
        case 5 -> addGeneration();
        case 6 -> runForMillis(random.nextInt(8000));
        default -> writeChanges();
      }
      for (int read = 0; read < 6; read++) {
        checkRandomKey();
      }
    }
  }

  private String formatViews(long windowSeconds) {
    String view = hasHeads ? VIEW : VIEW + VARIABLE_SIZE_FEATURES;
    return view.formatted("customer", "shop_id", windowSeconds)
        + view.formatted("shop", "id", windowSeconds);
  }

  /** Repeats the writes that overlapped the backup, as a producer does after a restore. */
  private void restoreBackup() {
    List<List<Map<String, Object>>> writes = new ArrayList<>();
    SimulatedBackup backup =
        new SimulatedBackup(
            this,
            () -> {
              if (random.nextInt(3) == 0) {
                crashStore();
              }
              writes.add(writeChanges());
            });
    if (random.nextBoolean()) {
      eraseKey();
    }
    backup.restoreInNewCluster(3 + random.nextInt(3));
    archived = null;
    sales = retryUntilDone(() -> client.openWriterAsync("sales", 1, null));
    writes.forEach(this::writeRows);
    List<Generation> oldGenerations = List.copyOf(generations);
    generations.clear();
    oldGenerations.forEach(generation -> openGeneration(generation.windowSeconds));
  }

  private void addGeneration() {
    if (generations.size() == 1) {
      applyViews(formatViews(30));
      openGeneration(30);
    }
  }

  private void openGeneration(long windowSeconds) {
    int number = generations.size() + 1;
    generations.add(
        new Generation(
            openReadyView("by_customer", number), openReadyView("by_shop", number), windowSeconds));
  }

  private void crashStore() {
    if (random.nextInt(4) == 0) {
      cluster.storeServers.forEach(store -> store.crash(true, 500_000_000));
    } else {
      getStore(1 + random.nextInt(cluster.storeServers.size()))
          .crash(random.nextBoolean(), random.nextLong(3_000_000_000L));
    }
  }

  /** A refusal, as during another reshard, changes no event. */
  private void startReshard() {
    List<Keyspace> keyspaces = List.copyOf(cluster.getImage().keyspaces().values());
    var reply =
        client.callAdminAsync(
            new AdminRequest.ReshardKeyspace(
                keyspaces.get(random.nextInt(keyspaces.size())).id(), 1 + random.nextInt(6)));
    runUntil(reply::isDone);
  }

  private void eraseKey() {
    boolean isShop = random.nextInt(3) == 0;
    Object id = isShop ? drawShop() : (Object) (long) random.nextInt(CUSTOMER_COUNT);
    AdminRequest.Erase request =
        new AdminRequest.Erase(Map.of(isShop ? "shop" : "customer", List.of(id.toString())));
    ErasureReply reply =
        retryUntilDone(() -> client.getErasureClient().eraseAsync(request, AdminOptions.DEFAULT));
    erasureMicrosById.put(id, Timestamps.toMicros(reply.time()));
  }

  private void switchVersion() {
    if (archived != null) {
      retryUntilDone(
          () ->
              client
                  .getDataVersionClient()
                  .rollBackAsync(
                      new AdminRequest.RollBackSource("sales", 1, null), AdminOptions.DEFAULT));
      served = archived;
      archived = null;
      asOfMicros = Long.MIN_VALUE;
    } else if (!hasReplaced) {
      replaceEvents();
    }
  }

  private void replaceEvents() {
    hasReplaced = true;
    asOfMicros = Timestamps.truncateToMillis(client.getClusterTimeMicros()) - 3 * SECOND;
    Instant asOf = Timestamps.toInstant(asOfMicros);
    List<Sale> loaded = new ArrayList<>();
    while (loaded.size() < 150) {
      loaded.add(drawSale(asOfMicros - random.nextLong(20 * SECOND), -1 - loaded.size()));
    }
    ReplaceLoad load =
        retryUntilDone(
            () ->
                client
                    .getDataVersionClient()
                    .beginReplaceAsync(
                        sales,
                        new AdminRequest.BeginReplace(
                                "sales", 1, asOf, asOf, 150, 0, 1.0, List.of())
                            .withCompleteSince(Watermark.BEGINNING),
                        AdminOptions.DEFAULT));
    awaitResult(load.writeAsync(loaded.stream().map(Sale::toRow).toList()));
    awaitResult(load.sealAsync());
    archived = new HashMap<>(served);
    served.keySet().removeIf(identity -> identity.timeMicros <= asOfMicros);
    loaded.forEach(sale -> served.put(getIdentity(sale), sale));
  }

  /** Writes new, late and early events, corrections and retractions, also of unwritten events. */
  private List<Map<String, Object>> writeChanges() {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int count = random.nextInt(1, 80); count > 0; count--) {
      long nowMicros = client.getClusterTimeMicros();
      Sale sale;
      if (sentSales.isEmpty() || random.nextInt(4) > 0) {
        long timeMicros =
            switch (random.nextInt(6)) {
              case 0 -> nowMicros - random.nextLong(40 * SECOND);
              case 1 -> (nowMicros / SECOND - random.nextInt(20)) * SECOND;
              default -> nowMicros + random.nextLong(-SECOND, SECOND);
            };
        sale = drawSale(timeMicros, sentSales.size());
        sentSales.add(sale);
      } else {
        Sale old = sentSales.get(random.nextInt(sentSales.size()));
        sale = new Sale(old.customer(), old.shop(), old.timeMicros(), old.id(), drawAmount());
      }
      boolean isRetraction = random.nextInt(8) == 0;
      rows.add(isRetraction ? sale.toRetraction() : sale.toRow());
      if (sale.timeMicros() > asOfMicros) {
        served.compute(getIdentity(sale), (_, _) -> isRetraction ? null : sale);
      }
      if (archived != null) {
        archived.compute(getIdentity(sale), (_, _) -> isRetraction ? null : sale);
      }
    }
    writeRows(rows);
    return rows;
  }

  private Sale drawSale(long timeMicros, long id) {
    long customer = random.nextInt(1 + random.nextInt(CUSTOMER_COUNT));
    return new Sale(
        customer, random.nextInt(10) == 0 ? null : drawShop(), timeMicros, id, drawAmount());
  }

  private String drawShop() {
    return "shop" + random.nextInt(1 + random.nextInt(SHOP_COUNT));
  }

  /** Quarters add exactly. */
  private Double drawAmount() {
    return random.nextInt(10) == 0 ? null : (Double) (random.nextInt(200) / 4.0);
  }

  private static Identity getIdentity(Sale sale) {
    return new Identity(sale.customer(), sale.timeMicros(), sale.id());
  }

  private void checkRandomKey() {
    Generation generation = generations.get(random.nextInt(generations.size()));
    boolean isShop = random.nextBoolean();
    Object key = isShop ? drawShop() : (Object) (long) random.nextInt(CUSTOMER_COUNT);
    FeatureReader reader = isShop ? generation.byShop : generation.byCustomer;
    List<Long> storeSeconds = new ArrayList<>();
    FeatureVector vector =
        retryUntilDone(
            () -> {
              storeSeconds.clear();
              storeSeconds.addAll(listStoreSeconds());
              return reader.getVectorAsync(Map.of(isShop ? "shop_id" : "id", key));
            });
    storeSeconds.addAll(listStoreSeconds());
    assertThat(listValues(vector))
        .as("key %s", key)
        .isIn(
            LongStream.rangeClosed(Collections.min(storeSeconds), Collections.max(storeSeconds))
                .mapToObj(second -> computeValues(key, second, generation.windowSeconds))
                .map(values -> hasHeads ? values.subList(0, 4) : values)
                .toList());
  }

  /** Returns each running store's estimate of cluster time, by which it chooses its windows. */
  private List<Long> listStoreSeconds() {
    List<Long> seconds = new ArrayList<>();
    for (SimulatedStoreServer store : cluster.storeServers) {
      for (long storeMicros : store.findClusterTimeMicros().stream().toArray()) {
        assertThat(storeMicros)
            .isCloseTo(client.getClusterTimeMicros(), within(MAX_CLOCK_DIFFERENCE_MICROS));
        seconds.add(storeMicros / SECOND);
      }
    }
    return seconds;
  }

  private List<Object> computeValues(Object key, long readSecond, long windowSeconds) {
    boolean isShop = key instanceof String;
    List<Sale> events =
        served.values().stream()
            .filter(sale -> key.equals(isShop ? sale.shop() : (Object) sale.customer()))
            .filter(sale -> !isErased(key, sale))
            .filter(sale -> sale.timeMicros() >= (readSecond - windowSeconds) * SECOND)
            .sorted(Comparator.comparingLong(Sale::timeMicros).thenComparingLong(Sale::id))
            .toList();
    List<Object> others = new ArrayList<>();
    for (Sale sale : events.reversed()) {
      Object other = isShop ? (Object) sale.customer() : sale.shop();
      if (other != null && !isErased(other, sale)) {
        others.add(other);
      }
    }
    return List.of(
        (long) events.size(),
        events.stream()
            .map(Sale::amount)
            .filter(amount -> amount != null && amount > 10)
            .collect(Collectors.summingDouble(amount -> amount)),
        findMax(events, _ -> true),
        findMax(events, sale -> sale.timeMicros() >= (readSecond - 5) * SECOND),
        events.isEmpty() ? FeatureStatus.NULL : events.getFirst().id(),
        others.stream().limit(3).map(other -> "#" + other).toList(),
        others.stream().distinct().count());
  }

  private boolean isErased(Object id, Sale sale) {
    return sale.timeMicros() <= erasureMicrosById.getOrDefault(id, Long.MIN_VALUE);
  }

  private static Object findMax(List<Sale> events, Predicate<Sale> isIncluded) {
    return events.stream()
        .filter(isIncluded)
        .map(Sale::amount)
        .filter(Objects::nonNull)
        .max(Double::compare)
        .<Object>map(max -> max)
        .orElse(FeatureStatus.NULL);
  }
}
