package dev.genlock.store.replication;

import static dev.genlock.store.replication.DiskNodeFixture.addRow;
import static dev.genlock.store.testing.FileSearch.findFiles;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.disk.DiskStorage;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.state.StateScan;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableCommand.Kind;
import dev.genlock.store.state.TableIds;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgerTest {
  private static final int SOURCE_ID = 1;
  private static final int ARCHIVE_ID = 2;
  private static final long EPOCH = 10;
  private static final String HEADER = "\0".repeat(21);
  private static final String SECRET = "secret";
  private static final int KEPT_ROW_COUNT = 1000;

  @TempDir Path directory;
  private DiskNodeFixture node;

  @BeforeEach
  void start() {
    node = new DiskNodeFixture(directory);
    node.applyImage(0, 1, 2);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void purgesOnceEveryReplicaHasAppliedTheErasure() {
    writeRows(1, KEPT_ROW_COUNT);
    writeRows(2, KEPT_ROW_COUNT);
    node.archiveFiles.awaitWrites();
    assertThat(findFiles(directory, SECRET).toString()).contains(".log", ".rows");

    node.applyImage(EPOCH, 1, 2);
    eraseRows(1, EPOCH);
    node.runTicks(200);
    assertThat(node.replicas.getPurgedErasureEpoch()).isZero();
    assertThat(node.metrics.checkpoints.count()).isZero();

    eraseRows(2, EPOCH);
    waitUntilPurged(EPOCH);
    node.runTicks(100);
    assertThat(node.metrics.checkpoints.count()).isEqualTo(2);

    restart();
    node.applyImage(EPOCH, 1, 2);
    waitUntilPurged(EPOCH);
    assertThat(node.metrics.checkpoints.count()).as("checkpoints of idle shards").isZero();
    assertKeptRows(1);
  }

  @Test
  void finishesRoundsWhileErasuresKeepArriving() {
    for (long epoch = 1; node.replicas.getPurgedErasureEpoch() < 2; epoch++) {
      assertThat(epoch).isLessThan(10_000);
      node.applyImage(epoch, 1, 2);
      for (int shardId = 1; shardId <= 2; shardId++) {
        writeRows(shardId, 1);
        eraseRows(shardId, epoch);
      }
      node.runTicks(1);
    }
    node.applyImage(10_000, 1, 2);
    eraseRows(1, 10_000);
    eraseRows(2, 10_000);
    waitUntilPurged(10_000);
  }

  /** The joiner catches up between two ticks, during a purge or after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgesAgainAfterAJoinerHasReplayedOldEntries(boolean isFirstPurgeFinished) {
    eraseAllShards();
    if (isFirstPurgeFinished) {
      waitUntilPurged(EPOCH);
    } else {
      node.runTicks(1);
    }
    node.applyImage(EPOCH, 1, 2, 3);
    writeRows(3, KEPT_ROW_COUNT);
    assertThat(node.replicas.getPurgedErasureEpoch()).isZero();
    eraseRows(3, EPOCH);
    waitUntilPurged(EPOCH);
  }

  @Test
  void onlyASnapshotFromBeforeTheErasureNeedsAnotherPurge() {
    byte[] oldHeader = new StateScan(node.getState(1), 5, 1, true).getHeader().encode();
    eraseAllShards();
    waitUntilPurged(EPOCH);
    byte[] newHeader = new StateScan(node.getState(1), 5, 1, true).getHeader().encode();
    node.applyImage(EPOCH, 1, 2, 3, 4);

    node.receive(new SnapshotChunk(3, 1, 1, 0, true, false, newHeader));
    assertThat(node.replicas.getPurgedErasureEpoch()).isEqualTo(EPOCH);
    node.receive(new SnapshotChunk(4, 1, 1, 0, true, false, oldHeader));
    assertThat(node.replicas.getPurgedErasureEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 25, 50, 80, 120, 200})
  void finishesAfterARestartAtAnyStep(int stepCount) {
    eraseAllShards();
    for (int step = 0; step < stepCount; step++) {
      node.runStep();
    }
    restart();
    node.applyImage(EPOCH, 1, 2);
    node.commitEntry(1, new RowBlockWriter());
    node.commitEntry(2, new RowBlockWriter());
    waitUntilPurged(EPOCH);
    assertKeptRows(1);
    assertKeptRows(2);
  }

  @Test
  void keepsQuarantinedDataUntilTheShardsAreRebuilt() {
    writeRows(1, 1);
    node.close();
    Path quarantine = DiskStorage.quarantine(directory);
    node = new DiskNodeFixture(directory);
    node.runTicks(20);
    node.applyImage(EPOCH, 1);
    node.runTicks(200);
    assertThat(findFiles(quarantine, SECRET)).isNotEmpty();

    eraseRows(1, EPOCH);
    waitUntilPurged(EPOCH);
    assertThat(quarantine).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleNodeReturnsTheDiskSpaceOfADroppedArchive(boolean restartsAfterTheDrop) {
    writeRows(1, 40_000);
    eraseAllShards();
    waitUntilPurged(EPOCH);
    long usedBytes = measureDisk();

    node.commitEntry(1, new RowBlockWriter(), new TableCommand(Kind.DROP_ARCHIVE, ARCHIVE_ID, 0));
    if (restartsAfterTheDrop) {
      restart();
      node.applyImage(0, 1, 2);
      node.commitEntry(1, new RowBlockWriter());
    }
    node.runUntil(() -> measureDisk() < usedBytes * 6 / 10);

    double checkpointCount = node.metrics.checkpoints.count();
    node.runTicks(200);
    assertThat(node.metrics.checkpoints.count()).isLessThanOrEqualTo(checkpointCount + 1);
  }

  private long measureDisk() {
    return node.disk.getUsedBytes() + node.archiveFiles.measureFiles();
  }

  private void restart() {
    node.close();
    node = new DiskNodeFixture(directory);
  }

  private void eraseAllShards() {
    writeRows(1, KEPT_ROW_COUNT);
    writeRows(2, KEPT_ROW_COUNT);
    node.applyImage(EPOCH, 1, 2);
    eraseRows(1, EPOCH);
    eraseRows(2, EPOCH);
  }

  /** Writes the secret and {@code rowCount} other rows, to a table and to an archive. */
  private void writeRows(int shardId, int rowCount) {
    RowBlockWriter rows = new RowBlockWriter();
    for (int tableId : new int[] {SOURCE_ID, TableIds.toArchive(ARCHIVE_ID)}) {
      addRow(rows, tableId, SECRET + "-key", HEADER + SECRET + "-value");
      for (int id = 0; id < rowCount; id++) {
        addRow(rows, tableId, "key" + id, HEADER + "value");
      }
    }
    node.commitEntry(shardId, rows);
  }

  private void eraseRows(int shardId, long epoch) {
    RowBlockWriter rows = new RowBlockWriter();
    addRow(rows, SOURCE_ID, SECRET + "-key", "");
    addRow(rows, TableIds.toArchiveRemoval(ARCHIVE_ID), SECRET + "-key", HEADER);
    node.commitEntry(shardId, rows, new TableCommand(Kind.COMPLETE_ERASURES, 0, epoch));
  }

  private void waitUntilPurged(long epoch) {
    node.runUntil(() -> node.replicas.getPurgedErasureEpoch() == epoch);
    assertThat(findFiles(directory, SECRET)).isEmpty();
  }

  private void assertKeptRows(int shardId) {
    long byteCount = node.getState(shardId).findRows(SOURCE_ID).getByteCount();
    assertThat(node.getState(shardId).findRows(SOURCE_ID).getRowCount()).isEqualTo(KEPT_ROW_COUNT);
    assertThat(node.getState(shardId).findArchive(ARCHIVE_ID).getByteCount()).isEqualTo(byteCount);
  }
}
