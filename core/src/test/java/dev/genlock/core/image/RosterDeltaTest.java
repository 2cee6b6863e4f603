package dev.genlock.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterDeltaTest {
  private static final int SHARD_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void deltasReproduceRandomRosters() {
    ClusterImage image = ClusterImage.EMPTY;
    for (int step = 0; step < 2000; step++) {
      ImageEditor editor = new ImageEditor(image);
      editor.requireNewEpoch();
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        Roster before = image.rosters().get(shardId);
        switch (random.nextInt(8)) {
          case 0 -> editor.rosters.remove(shardId);
          case 1, 2, 3, 4 ->
              editor.rosters.put(
                  drawRoster(shardId, (before == null ? 0 : before.version()) + random.nextInt(3)));
          default -> {}
        }
      }

      ClusterImage next = image.apply(editor.toDelta());

      assertThat(next.rosters()).isEqualTo(editor.rosters.getAll());
      assertThat(ClusterImage.EMPTY.apply(next.computeDeltaFrom(ClusterImage.EMPTY)))
          .isEqualTo(next);
      image = next;
    }
  }

  @Test
  void nodeThatLeavesEveryShardIsListedOnce() {
    List<Roster.Reader> readers =
        IntStream.range(0, 100).mapToObj(index -> new Roster.Reader("n" + index, 1)).toList();
    ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      editor.rosters.put(
          drawRoster(shardId, 1)
              .withMembers(1, readers, List.of(), List.of(), List.of(), List.of()));
    }
    ImageEditor failure = new ImageEditor(editor.toImage());
    List<Roster.Departing> departing = List.of(new Roster.Departing("n0", 1, 2));
    for (Roster roster : failure.rosters.getAll().values()) {
      failure.rosters.put(
          roster.withMembers(
              2, readers.subList(1, 100), departing, List.of(), List.of(), List.of()));
    }

    RosterDelta delta = failure.toDelta().rosters();

    assertThat(delta.updated()).isEmpty();
    assertThat(delta.memberChanges()).hasSize(1);
    assertThat(delta.collectShardIds()).hasSize(SHARD_COUNT);
    assertThat(delta.listAddedDeparting()).isEqualTo(departing);
  }

  private Roster drawRoster(int shardId, long version) {
    List<Roster.Reader> readers = new ArrayList<>();
    List<Roster.Departing> departing = new ArrayList<>();
    List<String> caches = new ArrayList<>();
    for (String nodeId : List.of("c", "a", "b")) {
      if (random.nextBoolean()) {
        readers.add(new Roster.Reader(nodeId, random.nextInt(2)));
      }
      if (random.nextInt(4) == 0) {
        departing.add(new Roster.Departing(nodeId, random.nextInt(2), random.nextInt(2)));
      }
      if (random.nextInt(4) == 0) {
        caches.add(nodeId);
      }
    }
    return new Roster(
        shardId,
        1,
        version,
        random.nextInt(4) == 0 ? 2 : 1,
        "v",
        false,
        List.of(new Roster.Voter("v", "disk")),
        random.nextInt(4) == 0 ? List.of("w", "v") : List.of("v"),
        readers,
        departing,
        new Roster.Target("v", List.of("v"), caches));
  }
}
