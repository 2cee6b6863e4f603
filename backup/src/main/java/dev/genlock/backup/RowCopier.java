package dev.genlock.backup;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Copies source rows into a backup, all from one data version. Shards switch versions one by one,
 * so the generations and groupings of a source are copied again if a switch overlaps their scans.
 */
final class RowCopier {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int CONCURRENT_SOURCE_COUNT = 4;
  private static final Duration SWITCH_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final GenlockClient client;
  private final TableCopier tableCopier;

  RowCopier(GenlockClient client, TableCopier tableCopier) {
    this.client = client;
    this.tableCopier = tableCopier;
  }

  List<BackupIndex.Source> copySources(List<CatalogReply.SourceTable> tables)
      throws IOException, InterruptedException {
    Map<String, List<CatalogReply.SourceTable>> tablesByName =
        tables.stream()
            .collect(
                Collectors.groupingBy(
                    table -> Names.removeGroupingSuffix(GenerationName.parse(table.name()).name()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    try (Workers workers = new Workers(CONCURRENT_SOURCE_COUNT)) {
      return workers.runTasks(List.copyOf(tablesByName.values()), this::copyGenerations).stream()
          .flatMap(List::stream)
          .toList();
    }
  }

  private List<BackupIndex.Source> copyGenerations(List<CatalogReply.SourceTable> tables)
      throws IOException, InterruptedException {
    List<DataVersionsReply.Version> versions = fetchServedVersions(tables);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      List<BackupIndex.Source> sources = new ArrayList<>();
      for (int index = 0; index < tables.size(); index++) {
        DataVersionsReply.Version version = versions.get(index);
        List<BackupIndex.ShardFile> files = tableCopier.copyTable(tables.get(index));
        sources.add(
            new BackupIndex.Source(
                tables.get(index),
                files.stream().mapToLong(BackupIndex.ShardFile::rowCount).sum(),
                new AdminRequest.CopiedVersion(version.version(), version.asOf()),
                files));
      }
      List<DataVersionsReply.Version> copiedVersions = versions;
      versions = fetchServedVersions(tables);
      if (versions.equals(copiedVersions)) {
        return sources;
      }
      for (BackupIndex.Source source : sources) {
        tableCopier.deleteFiles(source.table(), Objects.requireNonNull(source.shardFiles()));
      }
    }
    throw new GenlockException(
        ErrorCode.CONFLICT,
        "source %s changed its data version during each of %d copies; pause its replace loads and start a new backup"
            .formatted(tables.getLast().name(), MAX_ATTEMPT_COUNT));
  }

  private List<DataVersionsReply.Version> fetchServedVersions(List<CatalogReply.SourceTable> tables)
      throws InterruptedException {
    List<DataVersionsReply.Version> versions = new ArrayList<>();
    for (CatalogReply.SourceTable table : tables) {
      versions.add(fetchServedVersion(GenerationName.parse(table.name())));
    }
    return versions;
  }

  /** Waits until all shards serve one version. Its {@code stateEpoch} differs after any switch. */
  private DataVersionsReply.Version fetchServedVersion(GenerationName source)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SWITCH_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      List<DataVersionsReply.Version> readable =
          fetchVersions(source).stream()
              .filter(
                  version ->
                      version.state() == DataVersion.State.SERVED
                          || version.state() == DataVersion.State.SWITCHING)
              .toList();
      if (readable.size() == 1) {
        return readable.getFirst();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new GenlockException(
        ErrorCode.UNAVAILABLE,
        "the shards of source %s did not finish their switch of data versions within %s"
            .formatted(source, Durations.format(SWITCH_TIMEOUT)));
  }

  private List<DataVersionsReply.Version> fetchVersions(GenerationName source) {
    try {
      return client
          .callAdmin(new AdminRequest.GetDataVersions(source.name(), source.number()))
          .versions();
    } catch (GenlockException e) {
      if (e.getCode() != ErrorCode.GENERATION_NOT_MAINTAINED) {
        throw e;
      }
      // The scan of a dropped table ends early without an error.
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "source " + source + " was retired during the backup; start a new backup",
          e);
    }
  }
}
