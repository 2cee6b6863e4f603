package dev.genlock.registry.catalog.tables;

import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.state.WriteLedger;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import tools.jackson.databind.JsonNode;

/**
 * All replicated state of the catalog. It is immutable. The log and the snapshots store it as a
 * {@code RecordDelta}, so the names of its components and of theirs are part of those formats.
 */
public record CatalogTables(
    CatalogState state,
    ReplyCache replies,
    WriteLedger writes,
    AuditLog auditLog,
    PSortedMap<LoadReservation.LoadId, LoadReservation> reservations) {
  public static final CatalogTables EMPTY =
      new CatalogTables(
          CatalogState.EMPTY,
          ReplyCache.EMPTY,
          WriteLedger.EMPTY,
          AuditLog.EMPTY,
          TreePMap.empty());

  /**
   * Returns the tables of a {@link CatalogSnapshot} that a migration has converted, with {@code
   * writes} as the ledger.
   */
  public static CatalogTables decodeTree(JsonNode snapshot, List<WriteLedger.Entry> writes) {
    CatalogTables tables = MessageCodec.decodeTree(snapshot, CatalogSnapshot.class).toTables();
    return new CatalogTables(
        tables.state,
        tables.replies,
        WriteLedger.fromEntries(writes),
        tables.auditLog,
        tables.reservations);
  }

  /** Adds to the history that store nodes failed or returned. */
  public CatalogTables withLivenessChange(
      List<String> nodeIds, boolean live, long epoch, long timeMicros) {
    return new CatalogTables(
        state,
        replies,
        writes,
        auditLog.withLivenessChange(nodeIds, live, epoch, Timestamps.toInstant(timeMicros)),
        reservations);
  }

  public RetryRecords getRetryRecords() {
    return new RetryRecords(replies.getEntries(), writes);
  }

  public CatalogTables withState(CatalogState newState) {
    return new CatalogTables(newState, replies, writes, auditLog, reservations);
  }

  public CatalogTables withReplies(ReplyCache newReplies) {
    return new CatalogTables(state, newReplies, writes, auditLog, reservations);
  }
}
