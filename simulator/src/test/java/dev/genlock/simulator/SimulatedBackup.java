package dev.genlock.simulator;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Erasure;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.DataVersionsReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A backup in memory. It makes the requests of {@code genlock backup} and {@code restore}, whose
 * own code blocks threads and so cannot run on virtual time.
 */
final class SimulatedBackup {
  private static final String ID = "backup";

  private record Block(int keyspaceId, byte[] rows) {}

  private final EventClusterFixture fixture;
  private final CatalogReply catalog;
  private final Map<String, AdminRequest.CopiedVersion> versions = new HashMap<>();
  private final List<Block> blocks = new ArrayList<>();

  /** Copies the fixture's cluster, and runs {@code duringScan} while each table is scanned. */
  SimulatedBackup(EventClusterFixture fixture, Runnable duringScan) {
    this.fixture = fixture;
    catalog = callAdmin(new AdminRequest.ExportCatalog());
    for (CatalogReply.SourceTable table : catalog.sources()) {
      GenerationName source = GenerationName.parse(table.name());
      DataVersionsReply.Version served =
          callAdmin(new AdminRequest.GetDataVersions(source.name(), source.number()))
              .versions()
              .stream()
              .filter(version -> version.state() == DataVersion.State.SERVED)
              .findFirst()
              .orElseThrow();
      versions.put(table.name(), new AdminRequest.CopiedVersion(served.version(), served.asOf()));
      fixture.retryUntilDone(
          () -> {
            CompletableFuture<Void> scan =
                fixture
                    .client
                    .getBulkClient()
                    .scanAsync(
                        table.keyspaceId(),
                        table.tableId(),
                        rows -> blocks.add(new Block(table.keyspaceId(), rows)));
            duringScan.run();
            return scan;
          });
    }
  }

  /** Replaces the fixture's cluster by a new one, with this backup and the old one's erasures. */
  void restoreInNewCluster(int storeCount) {
    List<Erasure> erasures = callAdmin(new AdminRequest.ExportErasures()).records();
    fixture.replaceCluster(storeCount);
    callAdmin(new AdminRequest.BeginRestore(ID, catalog.catalog(), 0, 0, versions, Map.of()));
    if (!erasures.isEmpty()) {
      callAdmin(new AdminRequest.ImportErasures(erasures));
    }
    fixture.runForMillis(5000);
    for (Block block : blocks) {
      fixture.retryUntilDone(
          () ->
              fixture
                  .client
                  .getBulkClient()
                  .writeBlockAsync(
                      block.keyspaceId, block.rows, ClientRequest.WriteKind.RESTORE, null));
    }
    fixture.runUntil(this::tryFinishRestore);
  }

  private boolean tryFinishRestore() {
    try {
      fixture.callAdmin(new AdminRequest.FinishRestore(ID, false));
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof GenlockException cause
          && cause.getCode() == ErrorCode.GENERATION_NOT_READY) {
        return false;
      }
      throw e;
    }
  }

  private <R> R callAdmin(AdminRequest<R> request) {
    return fixture.retryUntilDone(() -> fixture.client.callAdminAsync(request));
  }
}
