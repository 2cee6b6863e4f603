package dev.genlock.registry.catalog;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compiled into a release by {@code record-logs}: a workload of random definitions, writers, loads
 * and rollouts. It uses only what every release has.
 */
class RandomHistoryTest extends CatalogFixture {
  private record Session(int generation, String writer, long token) {}

  private final List<Session> sessions = new ArrayList<>();
  private final Map<Integer, String> manifestsByGeneration = new HashMap<>();
  private SplittableRandom random;
  private int sourceCount;
  private int viewCount;
  private long position;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.parseLong(System.getenv("RANDOM_LOG_COUNT")));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sendRequests(long seed) {
    random = new SplittableRandom(seed);
    host.checkReplica = false;
    applyDefinitions();
    for (int step = 0; step < 120; step++) {
      try {
        sendRequest();
      } catch (GenlockException _) {
        // Refusals are part of the log.
      }
      advanceTime(SECOND.multipliedBy(chooseValue(0, 0, 0, 0, 1, 3, 10, 40, 100)));
    }
  }

  private void sendRequest() {
    int source = Math.max(1, sourceCount - random.nextInt(3));
    int view = Math.max(1, viewCount - random.nextInt(4));
    String deployment = chooseValue("eta", "ranker");
    switch (random.nextInt(24)) {
      case 0 -> applyDefinitions();
      case 1, 2 -> push(source, chooseTime());
      case 3 -> load(source, chooseTime(), chooseValue(null, chooseTime()), random.nextBoolean());
      case 4, 5 -> {
        String writer = chooseValue("kafka", "kafka", "job");
        long token = call(new AdminRequest.OpenWriter("stats", source, writer)).token();
        sessions.add(new Session(source, writer, token));
      }
      case 6, 7, 8, 9, 10, 11, 12, 13, 14 -> continueSession();
      case 15, 16, 17, 18, 19 -> promote(deployment, getManifest(view));
      case 20, 21 ->
          call(new AdminRequest.Rollback(List.of(deployment), null, null, random.nextBoolean()));
      default -> {
        String manifest = getManifest(view);
        boolean force = random.nextInt(4) == 0;
        long epoch = host.getImage().epoch() - random.nextInt(3);
        AdminRequest<?> request =
            chooseValue(
                new AdminRequest.CollectGarbage(),
                new AdminRequest.Admit(Map.of(deployment, manifest), null),
                new AdminRequest.PromoteView("prep", view, null, null),
                new AdminRequest.Rollback(null, epoch, null, force),
                new AdminRequest.Rollback(List.of(deployment), null, manifest, force),
                new AdminRequest.RevokeManifest(manifest, null, force),
                new AdminRequest.DeleteDeployment(deployment, force),
                new AdminRequest.StopView("prep", view, force),
                new AdminRequest.BackfillView("prep", view, force),
                new AdminRequest.RetireView("prep", view, force),
                new AdminRequest.RetireSource("stats", source, force));
        call(request, AdminOptions.DEFAULT.withExpectedEpoch(force ? epoch : null));
        completeBackfills();
      }
    }
  }

  private void applyDefinitions() {
    String settings =
        "initial_load: %s, max_lag: %s%s"
            .formatted(
                chooseValue("none", "none", "none", "required"),
                chooseValue("2m", "5m", "5m", "never"),
                chooseValue("", "", "", ", revision: b"));
    List<String> columns = List.of("a", "b", "c", "d").subList(0, sourceCount % 5);
    host.freeBytes = chooseValue(1L << 30, 1L << 30, random.nextLong(1000));
    var reply =
        applyAndBackfill(
            (sourceCount > 0 && random.nextInt(3) == 0
                    ? ""
                    : formatSource(settings, columns.toArray(String[]::new)))
                + formatView("prep", 1 + random.nextInt(3), chooseValue("10m", "2h", "never")));
    reply.sources().forEach(change -> sourceCount = Math.max(sourceCount, change.generation()));
    reply.views().forEach(change -> viewCount = Math.max(viewCount, change.generation()));
  }

  private void continueSession() {
    if (sessions.isEmpty()) {
      return;
    }
    Session session = sessions.get(Math.max(0, sessions.size() - 1 - random.nextInt(3)));
    if (random.nextInt(10) == 0) {
      call(
          new AdminRequest.CloseWriter("stats", session.generation, session.writer, session.token));
      sessions.remove(session);
      return;
    }
    position += 10;
    var skipped = new AdminRequest.SkippedPositions("topic-0", position - 10, position - 5);
    if (random.nextBoolean()) {
      saveRow(session.generation, chooseTime());
    }
    call(
        new AdminRequest.CheckpointWriter(
            "stats",
            session.generation,
            session.writer,
            session.token,
            session.writer.equals("kafka") ? Map.of("topic-0", position) : Map.of(),
            chooseValue(null, null, chooseTime()),
            random.nextInt(15) == 0 ? List.of(skipped) : List.of(),
            0,
            null));
  }

  private String getManifest(int view) {
    return manifestsByGeneration.computeIfAbsent(
        view, _ -> createManifest("prep@" + view + ":time"));
  }

  private Instant chooseTime() {
    return getNow().minusSeconds(chooseValue(0, 0, 0, 20, 400, 4000));
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }
}
