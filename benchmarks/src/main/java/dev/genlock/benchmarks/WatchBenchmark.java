package dev.genlock.benchmarks;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a watch costs a Java client: its CPU time per vector of 80 features from 8 views,
 * alternately with and without one. It defines and fills what it needs in a running cluster, and
 * leaves the deployment {@code watched} there.
 *
 * <p>Arguments: the addresses of store nodes, and the fraction of null values.
 */
public final class WatchBenchmark {
  private static final int KEY_COUNT = 20_000;
  private static final int VIEW_COUNT = 8;
  private static final int BATCH_SIZE = 500;
  private static final int ROUND_COUNT = 16;
  private static final int VECTORS_PER_ROUND = 1_000_000;
  private static final List<String> COLUMNS =
      IntStream.range(0, 10).mapToObj(index -> "value" + index).toList();

  private final SplittableRandom random = new SplittableRandom(1);

  private WatchBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (GenlockClient client = GenlockClient.connect(arguments[0])) {
      new WatchBenchmark().runRounds(client, Double.parseDouble(arguments[1]));
    }
  }

  private void runRounds(GenlockClient client, double nullFraction) throws InterruptedException {
    client.callAdmin(
        new AdminRequest.Apply(
            List.of(new AdminRequest.DefinitionFile("watched.yaml", formatDefinitions()))));
    client
        .openWriter("watched_rows", 1, null)
        .write(
            IntStream.range(0, KEY_COUNT).mapToObj(key -> createRow(key, nullFraction)).toList());
    List<String> views =
        IntStream.range(0, VIEW_COUNT).mapToObj(index -> "watched" + index).toList();
    for (String view : views) {
      while (client.callAdmin(new AdminRequest.GetView(view, 1)).state() != GenerationState.READY) {
        Thread.sleep(100);
      }
    }
    Manifest manifest =
        client.callAdmin(
            new AdminRequest.CreateManifest(
                views.stream().map(view -> view + "@1:*").toList(), false));
    for (int round = 0; round < ROUND_COUNT; round++) {
      boolean isWatched = round % 2 == 1;
      client.callAdmin(
          new AdminRequest.PromoteDeployments(
              Map.of("watched", manifest.id()),
              0.0,
              "v" + round,
              isWatched ? Duration.ofHours(1) : null,
              isWatched ? 0.99 : null));
      try (FeatureReader reader = client.openReader("watched", manifest)) {
        Stopwatch stopwatch = new Stopwatch();
        for (int count = 0; count < VECTORS_PER_ROUND; count += BATCH_SIZE) {
          reader.getVectors(
              reader
                  .createKeyBatch(BATCH_SIZE)
                  .setLongs(0, random.longs(BATCH_SIZE, 0, KEY_COUNT).toArray()));
        }
        stopwatch.printRate(isWatched ? "watched:" : "unwatched:", VECTORS_PER_ROUND);
      }
    }
  }

  private static String formatDefinitions() {
    String columns =
        COLUMNS.stream().map(name -> "{name: " + name + ", type: float32}").toList().toString();
    List<String> views =
        IntStream.range(0, VIEW_COUNT)
            .mapToObj(
                index ->
                    "{name: watched%d, source: watched_rows, max_staleness: never, features: %s}"
                        .formatted(index, columns))
            .toList();
    return """
        entities: [{name: watched_item, key: id, type: int64}]
        sources:
          - {name: watched_rows, entities: [watched_item], timestamp_field: time, max_lag: never,
             initial_load: none, columns: %s}
        views: %s
        """
        .formatted(columns, views);
  }

  private Map<String, @Nullable Object> createRow(int key, double nullFraction) {
    Map<String, @Nullable Object> row = new HashMap<>(Map.of("id", key, "time", Instant.EPOCH));
    COLUMNS.forEach(
        name -> row.put(name, random.nextDouble() < nullFraction ? null : random.nextFloat()));
    return row;
  }
}
