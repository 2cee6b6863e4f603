package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.machine.CatalogExport;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.RetryRecords;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Exports the catalog, and keeps the parts of large exports until their backups have read them. */
final class CatalogExporter {
  private static final int MAX_EXPORT_COUNT = 2;
  private static final long EXPORT_LIFETIME_NANOS = 300_000_000_000L;

  private final LeaderContext leader;
  private final LinkedHashMap<Long, List<byte[]>> partsByExportId = new LinkedHashMap<>();

  CatalogExporter(LeaderContext leader) {
    this.leader = leader;
  }

  /** Returns the current catalog with its first part. */
  CompletableFuture<CatalogReply> exportCatalog() {
    CatalogEditor editor = leader.createEditor();
    String clusterId = leader.host.describeNodes().clusterId();
    List<HistoryReply.Entry> history = leader.stateMachine.getAllHistory();
    RetryRecords retryRecords = leader.stateMachine.getRetryRecords();
    return leader
        .runInBackground(
            () -> CatalogExport.exportCatalog(editor, clusterId, history, retryRecords))
        .thenCompose(
            whole ->
                leader
                    .runInBackground(() -> CatalogReply.splitCatalog(whole.catalog()))
                    .thenApply(parts -> parts.size() == 1 ? whole : retainParts(whole, parts)));
  }

  CatalogReply.Part getPart(AdminRequest.GetCatalogPart request) {
    List<byte[]> parts = partsByExportId.get(request.exportId());
    if (parts == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the export of the catalog has ended, because the registry leader changed or other backups began");
    }
    if (request.partIndex() < 0 || request.partIndex() >= parts.size()) {
      throw GenlockException.invalidArgument(
          "the part index is %d; expected 0 to %d"
              .formatted(request.partIndex(), parts.size() - 1));
    }
    return new CatalogReply.Part(parts.get(request.partIndex()));
  }

  private CatalogReply retainParts(CatalogReply whole, List<byte[]> parts) {
    EventLoop loop = leader.host.getLoop();
    long exportId = loop.getRandom().nextLong();
    partsByExportId.put(exportId, parts);
    if (partsByExportId.size() > MAX_EXPORT_COUNT) {
      partsByExportId.pollFirstEntry();
    }
    loop.schedule(EXPORT_LIFETIME_NANOS, () -> partsByExportId.remove(exportId));
    return whole
        .with()
        .catalog(parts.getFirst())
        .exportId(exportId)
        .partCount(parts.size())
        .build();
  }
}
