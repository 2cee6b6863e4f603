package dev.genlock.registry.state;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.membership.DelegateTerms;
import dev.genlock.registry.membership.NodeDirectory;
import dev.genlock.registry.roster.RosterProposals;
import dev.genlock.registry.roster.RosterRepair;
import dev.genlock.registry.upgrade.CatalogUpgrade;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes one {@link Command} on the leader, off its event loop. */
public final class CommandExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(CommandExecutor.class);

  /**
   * The effect of one command.
   *
   * @param delta null if the epoch did not rise
   * @param failure the catalog's refusal, if any
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Outcome(
      @Nullable ImageDelta delta, byte[] reply, @Nullable GenlockException failure) {}

  private final WorkingState state;
  private final long timeMicros;
  private final ImageEditor editor;
  private String clusterId;
  private int replicationFactor;
  private long fencedEpoch;
  private int lastShardId;
  private Timelines timelines;
  private NodeDirectory nodeDirectory;
  private List<String> localHosts;
  private byte[] reply = {};

  private CommandExecutor(WorkingState state, long timeMicros) {
    this.state = state;
    this.timeMicros = timeMicros;
    editor = new ImageEditor(state.getCurrent().image());
    ClusterMetadata metadata = state.getCurrent().metadata();
    clusterId = metadata.clusterId();
    replicationFactor = metadata.replicationFactor();
    fencedEpoch = metadata.fencedEpoch();
    lastShardId = metadata.lastShardId();
    timelines = metadata.timelines();
    nodeDirectory = metadata.nodeDirectory();
    localHosts = metadata.localHosts();
  }

  /** Returns the outcome of {@code command}, and leaves its changes in {@code state}. */
  public static Outcome executeCommand(Command command, WorkingState state, long timeMicros) {
    CommandExecutor executor = new CommandExecutor(state, timeMicros);
    try {
      executor.dispatchCommand(command);
    } catch (GenlockException e) {
      return new Outcome(null, executor.reply, e);
    }
    return executor.saveChanges();
  }

  private void dispatchCommand(Command queued) {
    switch (queued) {
      case Command.Initialize command -> initializeCluster(command);
      case Command.RegisterNodes command ->
          nodeDirectory = nodeDirectory.register(editor, command.requests());
      case Command.SetLiveness command ->
          NodeDirectory.setLiveness(editor, command.failed(), command.returned());
      case Command.SetLocalHosts command -> localHosts = command.hosts();
      case Command.EditRosters command ->
          command.edits().forEach(new RosterProposals(editor, replicationFactor)::applyEdit);
      case Command.StartDelegateTerm command ->
          DelegateTerms.startTerm(editor, command.members(), fencedEpoch);
      case Command.AdvanceFence command -> {
        fencedEpoch = Math.max(fencedEpoch, command.fencedEpoch());
        new RosterRepair(editor).clearDeparting(member -> member.epoch() <= fencedEpoch);
      }
      case Command.ClearFailedReaders command ->
          new RosterRepair(editor)
              .clearDeparting(
                  member ->
                      member.epoch() <= command.epoch()
                          && command
                              .processes()
                              .contains(new Roster.Reader(member.nodeId(), member.incarnation())));
      case Command.SetTargets command -> {
        command.changes().forEach(change -> change.apply(editor));
        command.cacheChanges().forEach(change -> change.apply(editor));
      }
      case Command.SetCells command -> {
        command.changes().removed().forEach(editor.cells::remove);
        command.changes().updated().forEach(cell -> cell.putInto(editor));
      }
      case Command.ChangeShards command ->
          command.step().apply(editor, replicationFactor, lastShardId);
      case Command.ChangeCatalog command -> executeCatalogCommand(command);
    }
  }

  private void initializeCluster(Command.Initialize command) {
    timelines = timelines.startTimeline(command.id(), editor.getFromEpoch());
    if (clusterId.isEmpty()) {
      clusterId = command.id();
      replicationFactor = command.replicationFactor();
      editor.raiseClusterVersion(command.clusterVersion());
    } else {
      CatalogTables tables = state.getCatalogTables();
      state.setCatalogTables(
          tables.withState(CatalogUpgrade.upgradeCatalog(tables.state(), editor, timeMicros)));
    }
  }

  private void executeCatalogCommand(Command.ChangeCatalog command) {
    try {
      reply = command.command().execute(state, editor, timeMicros);
    } catch (GenlockException e) {
      throw e;
    } catch (RuntimeException e) {
      // The next leader would fail alike, so stopping would turn one bad request into an outage.
      LOG.error("A catalog command failed at epoch {}", editor.getFromEpoch(), e);
      throw new GenlockException(ErrorCode.INTERNAL, "command failed: " + e, e);
    }
  }

  private Outcome saveChanges() {
    ReplicatedState base = state.getCurrent();
    ImageDelta delta = editor.hasChanges() ? editor.toDelta() : null;
    ClusterImage image = base.image();
    CatalogTables catalog = base.catalog();
    if (delta != null) {
      catalog = recordLivenessChanges(catalog, delta, false);
      catalog = recordLivenessChanges(catalog, delta, true);
      image = image.apply(delta);
      lastShardId = delta.rosters().removed().stream().reduce(lastShardId, Math::max);
    }
    ClusterMetadata metadata =
        new ClusterMetadata(
            clusterId,
            replicationFactor,
            fencedEpoch,
            lastShardId,
            timelines,
            nodeDirectory,
            localHosts);
    state.setCurrent(new ReplicatedState(base.sequence(), metadata, image, catalog));
    return new Outcome(delta, reply, null);
  }

  /** Adds to the history the known nodes whose liveness {@code delta} changes to {@code live}. */
  private CatalogTables recordLivenessChanges(
      CatalogTables catalog, ImageDelta delta, boolean live) {
    ClusterImage image = state.getCurrent().image();
    List<String> nodeIds =
        delta.nodes().updated().stream()
            .filter(node -> node.live() == live)
            .map(NodeInfo::id)
            .filter(id -> image.nodes().containsKey(id) && image.isLive(id) != live)
            .toList();
    return nodeIds.isEmpty()
        ? catalog
        : catalog.withLivenessChange(nodeIds, live, delta.epoch(), timeMicros);
  }
}
