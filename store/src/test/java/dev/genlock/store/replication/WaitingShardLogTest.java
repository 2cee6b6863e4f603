package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.state.LogEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitingShardLogTest {
  @TempDir Path directory;

  @Test
  void uncommittedEntryDoesNotPinTheLogOfOtherShards() {
    assertThat(measureLogBytes()).isLessThan(400L << 20);
  }

  private long measureLogBytes() {
    try (DiskNodeFixture node = new DiskNodeFixture(directory)) {

      node.applyImage(0, 1, 2);
      RowBlockWriter noRows = new RowBlockWriter();
      LogEntry entry =
          LogEntry.create(1, 1, 0, 0, new LogEntry.Content(0, List.of(), noRows, noRows));
      node.receive(new PeerMessage.Append(1, 1, 0, 0, 0, false, List.of(entry)));

      // Twice the log's limit of 256 MiB, none of which its shard needs afterwards.
      byte[] bytes = new byte[8 << 20];
      for (int count = 0; count < 64; count++) {
        AtomicBoolean isDurable = new AtomicBoolean();
        node.disk.append(3, 1, bytes, () -> isDurable.set(true));
        node.runUntil(isDurable::get);
        node.disk.deleteShard(3, () -> {});
        node.runTicks(1);
      }

      return node.disk.getUsedBytes();
    }
  }
}
