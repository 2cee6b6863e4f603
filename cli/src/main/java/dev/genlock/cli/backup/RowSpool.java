package dev.genlock.cli.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.Table;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Regroups the rows of shards by source and data version, in temporary files. Shards switch to a
 * sealed version one by one, so a source's version is known only after the last shard.
 */
final class RowSpool implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;

  private final Path directory;
  private final Map<Integer, Integer> versionIdsBySourceId = new TreeMap<>();
  private final Map<Path, Integer> blockCounts = new HashMap<>();
  private final Set<Integer> incompleteShardIds;

  /** The versions that incomplete shards serve, by source id. */
  private final Map<Integer, Set<Integer>> incompleteVersionIds = new HashMap<>();

  /** The shards {@code incompleteShardIds} may lack acknowledged writes, and so a whole version. */
  RowSpool(Path parent, List<Integer> incompleteShardIds) throws IOException {
    this.incompleteShardIds = Set.copyOf(incompleteShardIds);
    directory = Files.createDirectory(parent.resolve("spool"));
  }

  void addShard(ShardState shard) {
    for (ShardTable source : shard.getSources()) {
      versionIdsBySourceId.merge(source.getId(), source.getVersionId(), Math::max);
      Path file = getFile(source.getId(), source.getVersionId());
      if (incompleteShardIds.contains(shard.getShardId())) {
        file = getIncompleteFile(source.getId(), source.getVersionId());
        incompleteVersionIds
            .computeIfAbsent(source.getId(), _ -> new TreeSet<>())
            .add(source.getVersionId());
      }
      addRows(source.getId(), file, source.getRows());
      Table stagedRows = source.findStagedRows();
      if (stagedRows != null) {
        addRows(source.getId(), getFile(source.getId(), source.getStagedVersionId()), stagedRows);
      }
    }
  }

  /** Returns the newest data version that any shard serves, by source id. Table ids only grow. */
  Map<Integer, Integer> getVersionIds() {
    return versionIdsBySourceId;
  }

  /**
   * Passes on the row blocks of a source's newest served version, and deletes them. An incomplete
   * shard that has not switched to it also keeps its older rows, except those of an undone load. A
   * restore keeps the newest row of each key.
   *
   * @param versions the source's data versions in the layout
   */
  void drainRows(int sourceId, List<DataVersion> versions, Consumer<byte[]> consumer) {
    int newestId = versionIdsBySourceId.getOrDefault(sourceId, sourceId);
    DataVersion newest = findVersion(versions, newestId);
    drainFile(getFile(sourceId, newestId), consumer);
    for (int versionId : incompleteVersionIds.getOrDefault(sourceId, Set.of())) {
      Path file = getIncompleteFile(sourceId, versionId);
      DataVersion version = findVersion(versions, versionId);
      if (version != null
          && newest != null
          && (version.number() > newest.number() || version.asOfMicros() > newest.asOfMicros())) {
        long afterMicros = Math.max(version.asOfMicros(), newest.asOfMicros());
        drainFile(file, block -> consumer.accept(selectRowsAfter(block, afterMicros)));
      } else {
        drainFile(file, consumer);
      }
    }
  }

  private static @Nullable DataVersion findVersion(List<DataVersion> versions, int versionId) {
    return versions.stream()
        .filter(version -> version.tableId() == versionId)
        .findFirst()
        .orElse(null);
  }

  private static byte[] selectRowsAfter(byte[] block, long afterMicros) {
    RowBlockWriter selected = new RowBlockWriter();
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      if (RowTrailer.getOrderMicros(block, row.getRowOffset(), row.getRowLength()) > afterMicros) {
        selected.append(row.getTableId(), row);
      }
    }
    return selected.toByteArray();
  }

  private void drainFile(Path file, Consumer<byte[]> consumer) {
    int blockCount = blockCounts.getOrDefault(file, 0);
    if (blockCount == 0) {
      return;
    }
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file, DELETE_ON_CLOSE))) {
      for (int index = 0; index < blockCount; index++) {
        byte[] block = new byte[input.readInt()];
        input.readFully(block);
        consumer.accept(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    Directories.deleteTree(directory);
  }

  private void addRows(int sourceId, Path file, Table rows) {
    RowBlockWriter block = new RowBlockWriter();
    try (DataOutputStream output =
        new DataOutputStream(Files.newOutputStream(file, CREATE, APPEND))) {
      for (long cursor = 0; cursor != RowTable.SCAN_END; block.clear()) {
        cursor = rows.scan(cursor, BLOCK_BYTES, sourceId, block);
        byte[] sourceRows = DerivedColumns.removeColumns(block);
        output.writeInt(sourceRows.length);
        output.write(sourceRows);
        blockCounts.merge(file, 1, Integer::sum);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getIncompleteFile(int sourceId, int versionId) {
    return directory.resolve(sourceId + "-" + versionId + "-incomplete");
  }

  private Path getFile(int sourceId, int versionId) {
    return directory.resolve(sourceId + "-" + versionId);
  }
}
