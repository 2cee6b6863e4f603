package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.TableMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 1 serves the newest data version, and shard 2 still serves version 1, as of time 20. */
class RowSpoolTest {
  private static final int SOURCE_ID = 1;
  private static final DataVersion OLDER =
      new DataVersion(1, 2, 20, DataVersion.State.ARCHIVED, 0, 0);

  @AutoClose private final TableMemory memory = new TableMemory();
  @TempDir Path directory;

  @Test
  void incompleteShardThatMissedALoadKeepsItsRows() throws IOException {
    assertThat(listSavedEventTimes(2, 30, List.of(1, 2))).containsExactlyInAnyOrder(5L, 15L, 40L);
  }

  @Test
  @ExpectedToFail(
      value = "lossy-salvage-serves-deleted-keys",
      withExceptions = AssertionError.class)
  void incompleteShardOmitsAKeyThatTheMissedLoadDeleted() throws IOException {
    assertThat(listSavedEventTimes(2, 30, List.of(1, 2))).doesNotContain(15L);
  }

  @Test
  void incompleteShardThatMissedARollbackOmitsTheUndoneLoad() throws IOException {
    assertThat(listSavedEventTimes(0, 20, List.of(2))).containsExactlyInAnyOrder(5L, 40L);
  }

  @Test
  void incompleteShardThatMissedAnEarlierSnapshotOmitsTheUndoneLoad() throws IOException {
    assertThat(listSavedEventTimes(2, 10, List.of(2))).containsExactlyInAnyOrder(5L, 40L);
  }

  @Test
  void completeShardOmitsTheRowsOfTheReplacedVersion() throws IOException {
    assertThat(listSavedEventTimes(2, 30, List.of(1))).containsExactly(5L);
  }

  @Test
  void recoveredShardKeepsItsRowsBeforeItsMergeHasEnded() throws IOException {
    DataVersion missed = new DataVersion(2, 3, 30, DataVersion.State.SERVED, 7, 0);
    assertThat(listSavedEventTimes(missed, List.of(), Map.of(2, 8L)))
        .containsExactlyInAnyOrder(5L, 15L, 40L);
  }

  @Test
  void recoveredShardOmitsTheRowsThatALaterLoadReplaces() throws IOException {
    DataVersion later = new DataVersion(2, 3, 30, DataVersion.State.SWITCHING, 9, 0);
    assertThat(listSavedEventTimes(later, List.of(), Map.of(2, 8L))).containsExactly(5L);
  }

  @Test
  void rollbackThatEveryShardMissedIsApplied() throws IOException {
    DataVersion restored = new DataVersion(0, 3, 10, DataVersion.State.SERVED, 0, 0);
    try (RowSpool spool = new RowSpool(directory, createSources(restored), List.of(2), Map.of())) {
      spool.addShard(createShard(2, OLDER, 15, 40));

      assertThat(spool.getVersionIds()).containsEntry(SOURCE_ID, restored.tableId());
    }
  }

  @Test
  void sourceIsOutdatedOnlyIfAShardMissedItsServedVersion() throws IOException {
    DataVersion served = new DataVersion(2, 3, 30, DataVersion.State.SERVED, 0, 0);
    assertThat(listOutdatedSourceIds(served, OLDER)).containsExactly(SOURCE_ID);
    assertThat(listOutdatedSourceIds(served, served)).isEmpty();
    assertThat(listOutdatedSourceIds(served.withState(DataVersion.State.LOADING, 0), OLDER))
        .isEmpty();
  }

  private Set<Integer> listOutdatedSourceIds(DataVersion newest, DataVersion shardVersion)
      throws IOException {
    try (RowSpool spool = new RowSpool(directory, createSources(newest), List.of(2), Map.of())) {
      spool.addShard(createShard(2, shardVersion, 15));
      return spool.getOutdatedSourceIds();
    }
  }

  @Test
  void untrackedVersionIsOmittedAndNamed() throws IOException {
    DataVersion newest = new DataVersion(2, 3, 30, DataVersion.State.SERVED, 0, 0);
    SourceGeneration source =
        new SourceGeneration(SOURCE_ID, 1, "", createDefinition("orders"), 1, List.of(), Map.of())
            .withDataVersions(List.of(newest))
            .withUntrackedVersion(OLDER.tableId());
    try (RowSpool spool =
        new RowSpool(directory, Map.of(SOURCE_ID, source), List.of(2), Map.of())) {
      spool.addShard(createShard(2, OLDER, 15, 40));

      List<byte[]> blocks = new ArrayList<>();
      spool.drainRows(SOURCE_ID, blocks::add);
      assertThat(blocks).noneMatch(block -> new RowBlockReader(block).next());
      assertThat(spool.getOmissions()).containsExactly("orders@1 in shard 2");
    }
  }

  @Test
  void damagedFileReachesNoConsumer() throws IOException {
    try (RowSpool spool = new RowSpool(directory, Map.of(), List.of(), Map.of())) {
      spool.addShard(createShard(2, OLDER, 15, 40));
      Path file = spool.getDirectory().resolve(SOURCE_ID + "-" + OLDER.tableId());
      byte[] content = Files.readAllBytes(file);
      content[content.length - 1] ^= 1;
      Files.write(file, content);
      List<byte[]> blocks = new ArrayList<>();

      assertThatThrownBy(() -> spool.drainRows(SOURCE_ID, blocks::add))
          .hasMessageContaining(file + " is damaged");

      assertThat(blocks).isEmpty();
    }
  }

  @Test
  void generationsOfOneSourceSwitchTogether() throws IOException {
    DataVersion switching = new DataVersion(2, 3, 30, DataVersion.State.SWITCHING, 9, 0);
    Map<Integer, SourceGeneration> sources =
        Map.of(
            SOURCE_ID,
            createSwitchingSource(SOURCE_ID, "orders", 3),
            20,
            createSwitchingSource(20, "orders", 21),
            30,
            createSwitchingSource(30, "visits", 31));
    try (RowSpool spool = new RowSpool(directory, sources, List.of(), Map.of())) {
      spool.addShard(createShard(1, switching, 5));

      assertThat(spool.getVersionIds()).isEqualTo(Map.of(SOURCE_ID, 3, 20, 21));
    }
  }

  private static SourceGeneration createSwitchingSource(int id, String name, int tableId) {
    return new SourceGeneration(id, 1, "", createDefinition(name), 1, List.of(), Map.of())
        .withDataVersions(
            List.of(
                DataVersion.createInitial(id),
                new DataVersion(2, tableId, 30, DataVersion.State.SWITCHING, 9, 0)));
  }

  private static SourceDefinition createDefinition(String name) {
    return new SourceDefinition(
        name,
        List.of(),
        "time",
        null,
        List.of(ColumnDefinition.of("text", ValueType.STRING)),
        InitialLoad.NONE,
        null,
        null,
        null);
  }

  private static Map<Integer, SourceGeneration> createSources(DataVersion newest) {
    return Map.of(
        SOURCE_ID,
        new SourceGeneration(SOURCE_ID, 1, "", createDefinition("orders"), 1, List.of(), Map.of())
            .withDataVersions(
                List.of(
                    newest.state().isStaged()
                        ? OLDER.withState(DataVersion.State.SERVED, 0)
                        : OLDER,
                    newest)));
  }

  private List<Long> listSavedEventTimes(
      int newestNumber, long asOfMicros, List<Integer> incompleteShardIds) throws IOException {
    DataVersion newest =
        new DataVersion(newestNumber, 3, asOfMicros, DataVersion.State.SERVED, 0, 0);
    return listSavedEventTimes(newest, incompleteShardIds, Map.of());
  }

  private List<Long> listSavedEventTimes(
      DataVersion newest, List<Integer> incompleteShardIds, Map<Integer, Long> recoveryEpochs)
      throws IOException {
    List<Long> eventTimes = new ArrayList<>();
    try (RowSpool spool =
        new RowSpool(directory, createSources(newest), incompleteShardIds, recoveryEpochs)) {
      spool.addShard(createShard(1, newest, 5));
      spool.addShard(createShard(2, OLDER, 15, 40));
      spool.drainRows(
          SOURCE_ID,
          block -> {
            for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
              eventTimes.add(RowHeader.getEventTimeMicros(block, row.getRowOffset()));
            }
          });
    }
    return eventTimes;
  }

  private ShardState createShard(int shardId, DataVersion version, long... eventTimes) {
    ShardState state = new ShardState(shardId, memory, null, new SplittableRandom(1), true);
    var source =
        new CheckpointHeader.Source(SOURCE_ID, 0, List.of(), version.tableId(), 0, List.of(), null);
    state.restore(new CheckpointHeader(2, 1, 1, List.of(source), List.of(), 0, 0, 0));
    RowBlockWriter block = new RowBlockWriter();
    for (long eventMicros : eventTimes) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(eventMicros).array();
      byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE];
      LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, eventMicros);
      row[RowHeader.FLAGS_OFFSET] = (byte) RowHeader.SOURCE_FLAG;
      block.append(SOURCE_ID, key, 0, key.length, row, 0, row.length);
    }
    state.loadChunk(block.toByteArray());
    return state;
  }
}
