package dev.genlock.cli.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;

import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockWriter;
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
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Regroups the rows of shards by source and data version, in temporary files. Shards switch to a
 * sealed version one by one, so a source's version is known only after the last shard.
 */
final class RowSpool implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;

  private final Path directory;
  private final Map<Integer, Integer> versionIdsBySourceId = new TreeMap<>();
  private final Map<Path, Integer> blockCounts = new HashMap<>();
  private final Map<Path, Long> rowCounts = new HashMap<>();

  RowSpool(Path parent) throws IOException {
    directory = Files.createDirectory(parent.resolve("spool"));
  }

  void addShard(ShardState shard) {
    for (ShardTable source : shard.getSources()) {
      versionIdsBySourceId.merge(source.getId(), source.getVersionId(), Math::max);
      addRows(source.getId(), source.getVersionId(), source.getRows());
      Table stagedRows = source.findStagedRows();
      if (stagedRows != null) {
        addRows(source.getId(), source.getStagedVersionId(), stagedRows);
      }
    }
  }

  /** Returns the newest data version that any shard serves, by source id. Table ids only grow. */
  Map<Integer, Integer> getVersionIds() {
    return versionIdsBySourceId;
  }

  long getRowCount(int sourceId) {
    return rowCounts.getOrDefault(getServedFile(sourceId), 0L);
  }

  /** Passes on the row blocks of a source's newest served version, and deletes them. */
  void drainRows(int sourceId, Consumer<byte[]> consumer) {
    Path file = getServedFile(sourceId);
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

  private void addRows(int sourceId, int versionId, Table rows) {
    Path file = getFile(sourceId, versionId);
    rowCounts.merge(file, rows.getRowCount(), Long::sum);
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

  private Path getServedFile(int sourceId) {
    return getFile(sourceId, versionIdsBySourceId.getOrDefault(sourceId, sourceId));
  }

  private Path getFile(int sourceId, int versionId) {
    return directory.resolve(sourceId + "-" + versionId);
  }
}
