package dev.genlock.registry.state;

import com.google.common.primitives.Bytes;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.membership.NodeDirectory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state after the last applied log entry. */
public final class RegistryState {
  private ReplicatedState current =
      new ReplicatedState(0, ClusterMetadata.EMPTY, ClusterImage.EMPTY, CatalogTables.EMPTY);
  private long clusterTimeMicros;
  private final List<TransactionPart> pendingParts = new ArrayList<>();

  public ReplicatedState getCurrent() {
    return current;
  }

  public ClusterImage getImage() {
    return current.image();
  }

  /** Returns the empty string before the first transaction. */
  public String getClusterId() {
    return current.metadata().clusterId();
  }

  public int getReplicationFactor() {
    return current.metadata().replicationFactor();
  }

  /** Returns the highest time in any applied entry. */
  public long getClusterTimeMicros() {
    return clusterTimeMicros;
  }

  /** Returns an epoch below which no lease lasts. */
  public long getFencedEpoch() {
    return current.metadata().fencedEpoch();
  }

  /** Returns the highest id of a removed shard, or 0. */
  public int getLastShardId() {
    return current.metadata().lastShardId();
  }

  public Timelines getTimelines() {
    return current.metadata().timelines();
  }

  public NodeDirectory getNodeDirectory() {
    return current.metadata().nodeDirectory();
  }

  /**
   * Returns the result of the transaction that {@code entry} commits, or null if it commits none.
   *
   * @param knownResult the result of the entry's transaction, if this node has computed it already
   */
  public Transaction.@Nullable Result applyEntry(
      LogEntry entry, Transaction.@Nullable Result knownResult) {
    clusterTimeMicros = Math.max(clusterTimeMicros, entry.clusterTimeMicros());
    TransactionPart part = entry.part();
    if (part == null || !tryAddPart(part) || !part.last()) {
      return null;
    }
    Transaction.Result result =
        knownResult != null ? knownResult : decodePendingParts().applyTo(current);
    pendingParts.clear();
    current = result.state();
    return result;
  }

  /** Returns how many parts of an uncommitted transaction have been applied. */
  public int countPendingParts(long transactionId) {
    return !pendingParts.isEmpty() && pendingParts.getFirst().transactionId() == transactionId
        ? pendingParts.size()
        : 0;
  }

  /**
   * Buffers {@code part} and returns true if it is the next part of a transaction on the current
   * state. The log may lose, reorder and duplicate entries, and may contain entries of deposed
   * leaders.
   */
  private boolean tryAddPart(TransactionPart part) {
    if (part.baseSequence() != current.sequence()
        || part.index() != countPendingParts(part.transactionId())) {
      return false;
    }
    if (part.index() == 0) {
      pendingParts.clear();
    }
    pendingParts.add(part);
    return true;
  }

  private Transaction decodePendingParts() {
    return Transaction.decode(
        Bytes.concat(pendingParts.stream().map(TransactionPart::bytes).toArray(byte[][]::new)));
  }

  public RegistrySnapshot captureSnapshot() {
    return new RegistrySnapshot(current, clusterTimeMicros, List.copyOf(pendingParts));
  }

  public void installSnapshot(RegistrySnapshot snapshot) {
    current = snapshot.state();
    clusterTimeMicros = snapshot.clusterTimeMicros();
    pendingParts.clear();
    pendingParts.addAll(snapshot.pendingParts());
  }
}
