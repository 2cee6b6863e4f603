package dev.genlock.registry.catalog.machine;

import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.state.SavedReply;
import dev.genlock.registry.catalog.state.WriteLedger;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.host.CommandHost;
import java.util.List;
import org.pcollections.PSortedMap;

/** Everything that one command may read and change. */
public final class CommandContext {
  public final CatalogEditor editor;
  public final Evidence evidence;
  public final AdminOptions options;
  public final CommandHost host;

  private final BackupDecoder backupDecoder;
  private WriteLedger writes;
  private PSortedMap<LoadReservation.LoadId, LoadReservation> reservations;

  CommandContext(
      PreparedCommand command,
      CatalogEditor editor,
      CommandHost host,
      BackupDecoder backupDecoder) {
    this.editor = editor;
    this.host = host;
    this.backupDecoder = backupDecoder;
    writes = host.getCatalogTables().writes();
    reservations = host.getCatalogTables().reservations();
    evidence = command.evidence();
    options = command.options();
  }

  /** Returns the reply of a change that has no other result. */
  public EpochReply createEpochReply() {
    return new EpochReply(editor.getEpoch());
  }

  /** Returns the ids of new shards for the keyspace {@code keyspaceId}. */
  public List<Integer> createShards(int keyspaceId) {
    return host.createShards(editor.image, keyspaceId);
  }

  public CreatedTimeReply recordWrite(AdminRequest.RecordWrite write) {
    int sourceId = editor.getSource(write.source(), write.generation()).id();
    writes = writes.withWrite(write, sourceId, editor.nowMicros);
    return writes.findReply(write.keyHash(), write.rowsHash());
  }

  /** Saves {@code reservation}, which replaces the earlier one of its load. */
  public void reserveMemory(LoadReservation reservation) {
    reservations = reservations.plus(reservation.load(), reservation);
  }

  public void releaseMemory(LoadReservation.LoadId load) {
    reservations = reservations.minus(load);
  }

  public RestoreManager.BackupCatalog decodeBackup(byte[] catalog) {
    return backupDecoder.takeCatalog(catalog);
  }

  /** Returns {@code base} with the command's changes. */
  CatalogTables toTables(CatalogTables base) {
    RetryRecords restored = editor.restoredRetryRecords;
    List<SavedReply> restoredReplies =
        restored.replies().stream()
            .filter(
                saved -> !saved.concernsNodes() && !saved.key().equals(options.idempotencyKey()))
            .toList();
    return new CatalogTables(
        editor.toState(),
        base.replies().withEntries(restoredReplies),
        // A restore needs a cluster without sources, which has recorded no write.
        restored.writes().entries().isEmpty() ? writes : restored.writes(),
        base.auditLog()
            .withEntries(editor.restoredHistory)
            .withEntries(editor.getChanges().stream().map(this::createHistoryEntry).toList()),
        reservations);
  }

  private HistoryReply.Entry createHistoryEntry(CatalogEditor.Change change) {
    return new HistoryReply.Entry(
        editor.getEpoch(),
        Timestamps.toInstant(editor.nowMicros),
        options.caller(),
        change.action(),
        change.summary(),
        change.subjects(),
        change.manifestIndexes(),
        change.subjectKinds());
  }
}
