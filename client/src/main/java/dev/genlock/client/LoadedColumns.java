package dev.genlock.client;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.ColumnProfiles;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells the registry in which columns a replace load has values. A write during the load replaces
 * its key's loaded row, so the shards may find only nulls in a column that had values. Thread-safe.
 */
final class LoadedColumns {
  private final GenlockClient client;
  private final SourceGeneration source;
  private final int changeId;
  private final ColumnProfiles profiles;
  private volatile List<String> recordedNames = List.of();

  LoadedColumns(GenlockClient client, SourceGeneration source, int changeId) {
    this.client = client;
    this.source = source;
    this.changeId = changeId;
    profiles = new ColumnProfiles(source.definition(), 1);
  }

  int getChangeId() {
    return changeId;
  }

  /** Calls {@code encodeRows} only while a column has had no value. */
  void addRows(Supplier<byte[]> encodeRows) {
    if (profiles.listColumnsWithValues().size() < source.definition().columns().size()) {
      byte[] block = encodeRows.get();
      profiles.addBlock(block, block.length);
    }
  }

  /** Completes once the registry has the columns of the rows that were added so far. */
  CompletableFuture<Void> recordNames(String caller) {
    List<String> names = profiles.listColumnsWithValues();
    if (recordedNames.containsAll(names)) {
      return CompletableFuture.completedFuture(null);
    }
    return client
        .getDataVersionClient()
        .sendStep(
            new AdminRequest.RecordLoadedColumns(
                source.definition().name(), source.number(), changeId, names),
            AdminOptions.DEFAULT.withCaller(caller))
        .thenRun(() -> recordedNames = names);
  }
}
