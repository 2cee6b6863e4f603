package dev.genlock.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;

import dev.genlock.core.definition.Names;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.location.DataLocation;
import dev.genlock.store.state.MergeInput;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.VersionScan;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Regroups the rows of shards by source and data version, in temporary files. Shards switch to a
 * sealed version one by one, so a source's version is known only after the last shard.
 */
final class RowSpool implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;

  private final Path directory;
  private final Map<Integer, Integer> versionIdsBySourceId = new TreeMap<>();
  private final Map<Path, List<BlockChecksum>> checksumsByFile = new HashMap<>();
  private final List<String> omissions = new ArrayList<>();
  private final Map<Integer, Set<Integer>> missedVersionIdsBySourceId = new HashMap<>();
  private final Set<Integer> incompleteShardIds;
  private final Map<Integer, Long> recoveryEpochsByShardId;
  private final Map<Integer, SourceGeneration> sources;

  /**
   * The shards {@code incompleteShardIds} may lack acknowledged writes, and so a whole version. A
   * shard in {@code recoveryEpochsByShardId} may lack one that precedes its forced recovery.
   */
  RowSpool(
      Path parent,
      Map<Integer, SourceGeneration> sources,
      List<Integer> incompleteShardIds,
      Map<Integer, Long> recoveryEpochsByShardId)
      throws IOException {
    this.sources = sources;
    this.recoveryEpochsByShardId = recoveryEpochsByShardId;
    this.incompleteShardIds = Set.copyOf(incompleteShardIds);
    directory = Files.createDirectory(parent.resolve("spool"));
  }

  /** Returns a temporary directory, which {@link #close} deletes. */
  Path getDirectory() {
    return directory;
  }

  void addShard(ShardState shard) {
    boolean isIncomplete = incompleteShardIds.contains(shard.getShardId());
    long recoveryEpoch = recoveryEpochsByShardId.getOrDefault(shard.getShardId(), 0L);
    for (ShardTable table : shard.getSources()) {
      int sourceId = table.getId();
      versionIdsBySourceId.merge(sourceId, table.getVersionId(), Math::max);
      addVersion(shard, sourceId, table.getVersionId());
      if (table.findStagedRows() != null) {
        addVersion(shard, sourceId, table.getStagedVersionId());
      }
      SourceGeneration source = sources.get(sourceId);
      DataVersion staged = source == null ? null : source.findStagedVersion();
      if (source != null && staged != null && staged.tableId() == table.getVersionId()) {
        selectStagedVersions(Names.removeGroupingSuffix(source.definition().name()));
      }
      if (source != null && (isIncomplete || recoveryEpoch > 0)) {
        versionIdsBySourceId.merge(sourceId, source.getServedVersion().tableId(), Math::max);
        if (source.isUntrackedVersion(table.getVersionId())) {
          omissions.add(
              "%s@%d in shard %d"
                  .formatted(source.definition().name(), source.number(), shard.getShardId()));
        }
        source.dataVersions().stream()
            .filter(version -> version.tableId() > table.getVersionId())
            .filter(version -> isIncomplete || version.mayPrecedeRecovery(recoveryEpoch))
            .forEach(version -> addMissedVersion(shard, source, table, version));
      }
    }
  }

  /** One data change stages a version in all groupings and fed generations of a source. */
  private void selectStagedVersions(String sourceName) {
    for (SourceGeneration source : sources.values()) {
      DataVersion staged = source.findStagedVersion();
      if (staged != null
          && Names.removeGroupingSuffix(source.definition().name()).equals(sourceName)) {
        versionIdsBySourceId.merge(source.id(), staged.tableId(), Math::max);
      }
    }
  }

  /** Returns the sources and shards whose rows are omitted because they may be an undone load. */
  List<String> getOmissions() {
    return omissions;
  }

  /**
   * Returns the sources of which a shard has missed the served data version. Its older rows stand
   * in for that version, including those of the keys that the version deleted.
   */
  Set<Integer> getOutdatedSourceIds() {
    return missedVersionIdsBySourceId.entrySet().stream()
        .filter(missed -> missed.getValue().contains(versionIdsBySourceId.get(missed.getKey())))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void addVersion(ShardState shard, int sourceId, int versionId) {
    addRows(sourceId, versionId, new VersionScan(shard, sourceId, versionId), _ -> true);
  }

  /** Adds the older rows that the shard supplies if {@code missed} is saved. */
  private void addMissedVersion(
      ShardState shard, SourceGeneration source, ShardTable table, DataVersion missed) {
    missedVersionIdsBySourceId
        .computeIfAbsent(source.id(), _ -> new HashSet<>())
        .add(missed.tableId());
    for (MergeInput input :
        MergeInput.listInputs(shard, source, table.getVersionId(), missed.tableId())) {
      addRows(source.id(), missed.tableId(), input.scan(), input::includesRow);
    }
  }

  /**
   * Returns, by source id, the newest data version whose switch has begun in any shard, grouping or
   * generation, or that all shards have missed. Table ids only grow.
   */
  Map<Integer, Integer> getVersionIds() {
    return versionIdsBySourceId;
  }

  /**
   * Passes on the row blocks of a source's newest served version, and deletes them. An incomplete
   * shard can supply several rows of a key, of which a restore keeps the newest.
   */
  void drainRows(int sourceId, Consumer<byte[]> consumer) {
    Path file = getFile(sourceId, versionIdsBySourceId.getOrDefault(sourceId, sourceId));
    List<BlockChecksum> checksums = checksumsByFile.get(file);
    if (checksums == null) {
      return;
    }
    try (InputStream input = Files.newInputStream(file, DELETE_ON_CLOSE)) {
      for (BlockChecksum expected : checksums) {
        byte[] block = input.readNBytes(expected.length());
        if (!BlockChecksum.compute(block).equals(expected)) {
          throw BackupDirectory.createDamageError(
              DataLocation.of(file),
              "it differs from what was written; use another disk for --output");
        }
        consumer.accept(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    DataLocation.of(directory).deleteDirectory();
  }

  private void addRows(
      int sourceId, int versionId, VersionScan scan, Predicate<RowBlockReader> isSelected) {
    Path file = getFile(sourceId, versionId);
    RowBlockWriter page = new RowBlockWriter();
    RowBlockWriter block = new RowBlockWriter();
    try (OutputStream output = Files.newOutputStream(file, CREATE, APPEND)) {
      for (; !scan.isFinished(); page.clear(), block.clear()) {
        scan.readPage(BLOCK_BYTES, sourceId, page);
        for (RowBlockReader row = page.createReader(); row.next(); ) {
          if (isSelected.test(row)) {
            block.append(sourceId, row);
          }
        }
        byte[] sourceRows = DerivedColumns.removeColumns(block);
        output.write(sourceRows);
        checksumsByFile
            .computeIfAbsent(file, _ -> new ArrayList<>())
            .add(BlockChecksum.compute(sourceRows));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getFile(int sourceId, int versionId) {
    return directory.resolve(sourceId + "-" + versionId);
  }
}
