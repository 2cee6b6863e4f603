package dev.genlock.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.store.salvage.StoreDirectories;
import dev.genlock.store.state.LogEntry;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A salvage reads one log of a shard, so it must not skip a copy with other entries. */
class QuarantineSalvageTest {
  private static final String CLUSTER_ID = "cluster";

  @TempDir Path directory;

  @Test
  void copiesOfEarlierRecoveriesNeedASalvageOfTheirOwn() {
    Path first = createCopy("a", 1, 1, 1);
    Path firstPrefix = createCopy("b", 1, 1);
    Path second = createCopy("c", 1, 4, 4, 4);

    assertThatThrownBy(() -> listShards(first, second, firstPrefix))
        .hasMessageContaining(first + " " + firstPrefix)
        .hasMessageNotContaining(second.toString());
    assertThat(listShards(second)).containsExactly(1);
    assertThat(listShards(first, firstPrefix)).containsExactly(1);
  }

  @Test
  void prefixThatEndsInAnEarlierTermIsAccepted() {
    assertThat(listShards(createCopy("a", 1, 1), createCopy("b", 1, 1, 2))).containsExactly(1);
  }

  private static List<Integer> listShards(Path... paths) {
    try (StoreDirectories stores = StoreDirectories.open(List.of(paths), CLUSTER_ID)) {
      return stores.listIncompleteShards(ClusterImage.EMPTY);
    }
  }

  /** Quarantines a log of shard 1 that has one entry for each of {@code terms}. */
  private Path createCopy(String nodeId, long... terms) {
    long lastTerm = terms[terms.length - 1];
    try (DiskFixture fixture = new DiskFixture(directory.resolve(nodeId))) {
      fixture.disk.saveClusterId(CLUSTER_ID);
      for (int index = 1; index <= terms.length; index++) {
        long previousTerm = index == 1 ? 0 : terms[index - 2];
        LogEntry entry =
            LogEntry.create(
                terms[index - 1], index, previousTerm, 0, LogEntry.Content.createEmpty());
        fixture.awaitCallback(
            onDurable -> fixture.disk.append(1, entry.getIndex(), entry.getBytes(), onDurable));
      }
      var quarantine = new ShardDisk.Quarantine(1, lastTerm, terms.length, 0, List.of());
      fixture.awaitCallback(onDurable -> fixture.disk.quarantineShard(quarantine, onDurable));
    }
    return directory
        .resolve(nodeId)
        .resolve("quarantine-shard-1-term-%d-index-%d".formatted(lastTerm, terms.length));
  }
}
