package dev.genlock.registry.catalog;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.coordinator.AdmissionFence;
import dev.genlock.registry.catalog.coordinator.Coordinator;
import dev.genlock.registry.catalog.generation.WatermarkPublisher;
import dev.genlock.registry.catalog.machine.CatalogStateMachine;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.host.Catalog;
import dev.genlock.registry.host.CatalogHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the two halves of the catalog: the state machine, which makes every decision, and the
 * coordinator, which gathers the evidence. Both work only while this node leads.
 */
public final class ReplicatedCatalog implements Catalog {
  public static final Duration DEFAULT_ROLLBACK_WINDOW = Duration.ofDays(7);

  private final CatalogHost host;
  private final Duration rollbackWindow;
  private final boolean hasAuthenticatedCallers;
  private final CatalogStateMachine stateMachine;
  private final AdmissionFence admissionFence;
  private @Nullable Coordinator coordinator;

  public ReplicatedCatalog(CatalogHost host) {
    this(host, DEFAULT_ROLLBACK_WINDOW);
  }

  public ReplicatedCatalog(CatalogHost host, Duration rollbackWindow) {
    this(host, rollbackWindow, false);
  }

  /**
   * Creates an empty catalog.
   *
   * @param rollbackWindow how long a rollback target stays pinned.
   * @param hasAuthenticatedCallers whether a caller's name is that of its token
   */
  public ReplicatedCatalog(
      CatalogHost host, Duration rollbackWindow, boolean hasAuthenticatedCallers) {
    this.hasAuthenticatedCallers = hasAuthenticatedCallers;
    this.host = host;
    this.rollbackWindow = rollbackWindow;
    stateMachine = new CatalogStateMachine(host);
    admissionFence = new AdmissionFence(host);
  }

  public CatalogStateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public void onImageChanged(ClusterImage previous, ImageDelta delta) {
    admissionFence.recordChanges(delta.epoch(), previous.deployments(), delta.deployments());
  }

  @Override
  public void onSnapshotInstalled() {
    admissionFence.recordSnapshot();
  }

  @Override
  public void onLeadershipChanged(boolean leading) {
    if (coordinator != null) {
      coordinator.close();
    }
    coordinator =
        leading
            ? new Coordinator(
                host, stateMachine, admissionFence, rollbackWindow, hasAuthenticatedCallers)
            : null;
  }

  @Override
  public void handleAdminRequest(byte[] request, Consumer<byte[]> sendReply) {
    Objects.requireNonNull(coordinator).handleRequest(request, sendReply);
  }

  @Override
  public void onBackfillsCompleted(String nodeId, List<NodeMessage.CompletedBackfill> backfills) {
    Objects.requireNonNull(coordinator).onBackfillsCompleted(backfills);
  }

  @Override
  public void onDataVersionReady(NodeMessage.DataVersionReady report) {
    Objects.requireNonNull(coordinator).onDataVersionReady(report);
  }

  @Override
  public void onWorkFailed(NodeMessage.WorkFailed failure) {
    Objects.requireNonNull(coordinator).onWorkFailed(failure);
  }

  @Override
  public boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded) {
    return coordinator != null && coordinator.tryRecordSealedShards(keyspace, onRecorded);
  }

  @Override
  public List<Watermark> listWatermarks() {
    return WatermarkPublisher.listWatermarks(
        new CatalogEditor(
            stateMachine.getState(),
            new ImageEditor(host.getImage()),
            host.getClusterTimeMicros(),
            0,
            true));
  }

  @Override
  public Map<String, List<Route>> listPreparedRoutes() {
    return Objects.requireNonNull(coordinator).listPreparedRoutes();
  }

  @Override
  public Map<String, Long> getReservedBytes() {
    return Objects.requireNonNull(coordinator).getReservedBytes();
  }
}
