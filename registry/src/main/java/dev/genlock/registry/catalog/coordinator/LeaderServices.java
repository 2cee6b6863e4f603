package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.AdminEnvelope;
import dev.genlock.protocol.admin.QueryQueue;
import java.util.HashMap;
import java.util.Map;

/** The state and background work of one term of leadership, which the request handlers share. */
final class LeaderServices {
  final LeaderContext leader;
  final IdempotencyKeys keys;
  final CatalogQuota quota;
  final WriterFence writerFence;
  final ErasureTracker erasures;
  final HistoryNodeMonitor historyNode;
  final MemoryLedger ledger;
  final MemoryAdmission admission;
  final ShardMonitor monitor;
  final BackfillTracker backfills;
  final CatalogExporter exporter;
  final DataChangeTracker dataChanges;
  final CellPreparation cells;

  /** A client repeats a slow request under the same key. */
  final SharedTasks<AdminEnvelope> repeatedRequests = new SharedTasks<>();

  /** Those of the rollouts whose last attempt has left the outcome open, by idempotency key. */
  final Map<String, RolloutPrecondition> openRollouts = new HashMap<>();

  /** The replies of the store nodes to these queries delay their lease requests. */
  final QueryQueue<byte[]> clusterSurveys = new QueryQueue<>(2);

  /** The queries that survey only some sources, views or deployments. */
  final QueryQueue<byte[]> partialSurveys = new QueryQueue<>(32);

  /** By manifest id and epoch, on which the generation numbers depend. */
  final SharedTasks<Map.Entry<String, Long>> manifestEncodings = new SharedTasks<>();

  LeaderServices(LeaderContext leader, boolean hasAuthenticatedCallers) {
    this.leader = leader;
    keys = new IdempotencyKeys(leader, hasAuthenticatedCallers);
    quota = new CatalogQuota(leader);
    writerFence = new WriterFence(leader);
    erasures = new ErasureTracker(leader);
    historyNode = new HistoryNodeMonitor(leader);
    ledger = new MemoryLedger(leader);
    admission = new MemoryAdmission(leader, ledger);
    monitor = new ShardMonitor(leader, ledger);
    backfills = new BackfillTracker(leader);
    exporter = new CatalogExporter(leader);
    dataChanges = new DataChangeTracker(leader, monitor);
    cells = new CellPreparation(leader);
  }
}
