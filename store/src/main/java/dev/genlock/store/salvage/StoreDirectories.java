package dev.genlock.store.salvage;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.DiskException;
import dev.genlock.store.disk.OfflineDisk;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.EntryRecord;
import dev.genlock.store.state.FileChunks;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.TableMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The locked directories of a cluster's stopped store nodes, and the highest log of each shard.
 *
 * <p>As in a cold recovery, a shard is the highest log, by term and then index, with all its
 * entries applied. That log holds every acknowledged write if the directories include a member of
 * every majority of the shard's voters. Replicas are never merged, because an outdated one can hold
 * rows that were erased or replaced since.
 *
 * <p>The directories may instead all be quarantined replicas. No roster names their disks, and a
 * reshard may have replaced their shards, so every log counts, and every shard is incomplete.
 */
public final class StoreDirectories implements AutoCloseable {
  private static final Comparator<LogEnd> LOG_ORDER =
      Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

  /** {@code lastIndexByTerm} has the terms of the log's checkpoint and of the entries after it. */
  private record LogEnd(OfflineDisk disk, long term, long index, Map<Long, Long> lastIndexByTerm) {
    boolean includesLog(LogEnd other) {
      return lastIndexByTerm.getOrDefault(other.term, -1L) >= other.index;
    }
  }

  private final List<OfflineDisk> disks = new ArrayList<>();
  private final List<ClusterLayout> layouts = new ArrayList<>();
  private final Map<Path, RegistryPosition> positionsByPath = new TreeMap<>();
  private final Map<Integer, List<LogEnd>> logsByShardId = new HashMap<>();

  private StoreDirectories() {}

  /** Locks and verifies {@code paths}, which must all belong to {@code clusterId}. */
  public static StoreDirectories open(List<Path> paths, String clusterId) {
    StoreDirectories directories = new StoreDirectories();
    try {
      paths.forEach(path -> directories.addDirectory(path, clusterId));
      if (directories.hasQuarantinedReplicas()) {
        directories.checkSkippedLogs();
      }
      return directories;
    } catch (RuntimeException e) {
      directories.close();
      throw e instanceof DiskException failure ? createRefusal(failure) : e;
    }
  }

  private static GenlockException createRefusal(DiskException failure) {
    return GenlockException.invalidArgument(
        failure.getMessage()
            + "; stop its node, make the directory writable, or leave the directory out");
  }

  private void addDirectory(Path path, String clusterId) {
    OfflineDisk disk = OfflineDisk.open(path);
    disks.add(disk);
    if (disk.isQuarantinedReplica() != hasQuarantinedReplicas()) {
      throw GenlockException.invalidArgument(
          ("only one of %s and %s is a quarantined replica; salvage the quarantine-shard-*"
                  + " directories without those of the store nodes")
              .formatted(disks.getFirst().getPath().normalize(), path));
    }
    if (!clusterId.equals(disk.getClusterId())) {
      throw GenlockException.invalidArgument(
          "%s belongs to cluster %s, but the catalog to cluster %s"
              .formatted(path, Objects.requireNonNullElse(disk.getClusterId(), "none"), clusterId));
    }
    positionsByPath.put(path, disk.readRegistryPosition());
    Optional.ofNullable(disk.readLayout()).ifPresent(layouts::add);
    Map<Integer, LogEnd> ends = new HashMap<>();
    disk.replayShards(
        new ShardDisk.RecoveryVisitor() {
          @Override
          public void onCheckpoint(int shardId, long index, byte[] header) {
            recordEnd(shardId, CheckpointHeader.decode(header).term(), index);
          }

          @Override
          public void onChunk(int shardId, byte[] chunk) {}

          @Override
          public void onEntry(int shardId, long index, byte[] entry) {
            recordEnd(shardId, new EntryRecord(entry).getEntry().getTerm(), index);
          }

          private void recordEnd(int shardId, long term, long index) {
            LogEnd previous = ends.get(shardId);
            Map<Long, Long> lastIndexByTerm =
                previous == null ? new HashMap<>() : previous.lastIndexByTerm;
            lastIndexByTerm.put(term, index);
            ends.put(shardId, new LogEnd(disk, term, index, lastIndexByTerm));
          }
        });
    ends.forEach(
        (shardId, end) -> logsByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(end));
  }

  /** Only the highest log is read, which lacks the writes that an earlier recovery has lost. */
  private void checkSkippedLogs() {
    Set<String> skippedPaths = new TreeSet<>();
    for (List<LogEnd> logs : logsByShardId.values()) {
      LogEnd highest = Collections.max(logs, LOG_ORDER);
      logs.stream()
          .filter(log -> !highest.includesLog(log))
          .forEach(log -> skippedPaths.add(log.disk.getPath().normalize().toString()));
    }
    if (!skippedPaths.isEmpty()) {
      throw GenlockException.invalidArgument(
          "a salvage reads only the newest copy of a shard, which may lack the writes of an earlier"
              + " recovery; leave out these directories, and salvage them separately with another"
              + " --output: "
              + String.join(" ", skippedPaths));
    }
  }

  private boolean hasQuarantinedReplicas() {
    return !disks.isEmpty() && disks.getFirst().isQuarantinedReplica();
  }

  /** Returns the position of each directory, by its path. */
  public Map<Path, RegistryPosition> getRegistryPositions() {
    return Collections.unmodifiableMap(positionsByPath);
  }

  public Optional<ClusterLayout> findNewestLayout() {
    return layouts.stream().max(Comparator.comparingLong(ClusterLayout::getEpoch));
  }

  /** Returns the serving shards of {@code image} that may lack acknowledged writes. */
  public List<Integer> listIncompleteShards(ClusterImage image) {
    return listServingShards(image).stream()
        .filter(
            shardId -> {
              Roster roster = image.rosters().get(shardId);
              return roster == null
                  || hasQuarantinedReplicas()
                  || roster.voters().size() - listVoterLogs(image, shardId).size()
                      >= roster.getMajority();
            })
        .toList();
  }

  /** Returns the {@link Roster#forcedRecoveryEpoch} of each shard that has one, by shard id. */
  public static Map<Integer, Long> getRecoveryEpochs(ClusterImage image) {
    return image.rosters().values().stream()
        .filter(roster -> roster.forcedRecoveryEpoch() > 0)
        .collect(Collectors.toMap(Roster::shardId, Roster::forcedRecoveryEpoch));
  }

  /** Another disk may hold a shard that had the same id before a reshard was cancelled. */
  private List<LogEnd> listVoterLogs(ClusterImage image, int shardId) {
    Roster roster = image.rosters().get(shardId);
    List<LogEnd> logs = logsByShardId.getOrDefault(shardId, List.of());
    if (hasQuarantinedReplicas()) {
      return logs;
    }
    return roster == null
        ? List.of()
        : roster.voters().stream()
            .flatMap(
                voter ->
                    logs.stream()
                        .filter(log -> log.disk.getDiskId().equals(voter.diskId()))
                        .max(LOG_ORDER)
                        .stream())
            .toList();
  }

  /**
   * Passes on the state of each serving shard of {@code image} of which a voter's directory was
   * given. Only incomplete and recovered shards have their archives, whose new files are in {@code
   * scratchDirectory}.
   */
  public void readShards(ClusterImage image, Path scratchDirectory, Consumer<ShardState> consumer) {
    Map<OfflineDisk, Set<Integer>> shardIdsByDisk = new HashMap<>();
    for (int shardId : listServingShards(image)) {
      listVoterLogs(image, shardId).stream()
          .max(LOG_ORDER)
          .ifPresent(
              log -> shardIdsByDisk.computeIfAbsent(log.disk, _ -> new HashSet<>()).add(shardId));
    }
    Set<Integer> mergedIds = new HashSet<>(listIncompleteShards(image));
    mergedIds.addAll(getRecoveryEpochs(image).keySet());
    shardIdsByDisk.forEach(
        (disk, shardIds) -> replayShards(disk, shardIds, mergedIds, scratchDirectory, consumer));
  }

  private static void replayShards(
      OfflineDisk disk,
      Set<Integer> shardIds,
      Set<Integer> mergedIds,
      Path scratchDirectory,
      Consumer<ShardState> consumer) {
    try (TableMemory memory = new TableMemory();
        OfflineRowFileIo files = new OfflineRowFileIo(disk.getPath(), scratchDirectory)) {
      ArchiveStore archives = files.createArchiveStore(memory);
      Map<Integer, ShardState> states = new TreeMap<>();
      shardIds.forEach(
          id ->
              states.put(
                  id,
                  new ShardState(
                      id, memory, archives, new SplittableRandom(), mergedIds.contains(id))));
      disk.replayShards(
          new ShardDisk.RecoveryVisitor() {
            @Override
            public void onCheckpoint(int shardId, long index, byte[] header) {
              changeState(shardId, state -> state.restore(CheckpointHeader.decode(header)));
            }

            @Override
            public void onChunk(int shardId, byte[] chunk) {
              // The reference to a file is never released, so the file stays.
              changeState(shardId, state -> FileChunks.loadChunk(state, chunk));
            }

            @Override
            public void onEntry(int shardId, long index, byte[] entry) {
              changeState(
                  shardId,
                  state -> {
                    EntryRecord record = new EntryRecord(entry);
                    state.apply(record.getEntry(), record.recoverBlocks(state.getFiles()));
                  });
            }

            private void changeState(int shardId, Consumer<ShardState> change) {
              Optional.ofNullable(states.get(shardId)).ifPresent(change);
              memory.reclaim();
            }
          });
      states.values().forEach(consumer);
    } catch (DiskException e) {
      throw createRefusal(e);
    }
  }

  private Set<Integer> listServingShards(ClusterImage image) {
    Set<Integer> shardIds = new TreeSet<>();
    if (hasQuarantinedReplicas()) {
      shardIds.addAll(logsByShardId.keySet());
    }
    image.keyspaces().values().stream().map(Keyspace::shardIds).forEach(shardIds::addAll);
    return shardIds;
  }

  @Override
  public void close() {
    disks.forEach(OfflineDisk::close);
  }
}
