package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.consensus.LogListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ConsensusLog} on Apache Ratis. It owns the steps by which a process becomes a voter.
 *
 * <ol>
 *   <li>A new disk adopts the group of any other node. If all nodes report a new disk, each derives
 *       the same new group from their ids.
 *   <li>Ratis loads the log, behind a {@link RestartGate} unless the disk is new.
 *   <li>The node sends its report to the others until a leader lists it as a voter. A leader adds a
 *       reporting node that it does not list, in place of the previous voter at that address.
 * </ol>
 */
public final class RatisLog implements ConsensusLog, AutoCloseable {
  /** The entries between snapshots: about 15 minutes of barriers in an idle cluster. */
  public static final int DEFAULT_SNAPSHOT_INTERVAL = 8192;

  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long POLL_INTERVAL_NANOS = 25_000_000L;
  private static final int POLLS_PER_PROBE = 4;
  private static final int POLLS_PER_WARNING = 400;

  /** The settings of the log. See {@code RegistrySettings} for their meaning. */
  public record Settings(
      Address address,
      List<Address> registryAddresses,
      int consensusPort,
      Path dataDirectory,
      boolean format,
      boolean skipRestartCheck,
      int snapshotInterval,
      @Nullable NodeCredentials credentials) {}

  private final Settings settings;
  private final EventLoop loop;
  private final MemberDirectory directory;
  private final MemberProbe probe;
  private final Consumer<Throwable> onFatalError;
  private final RestartGate gate = new RestartGate();
  private final LagMonitor lagMonitor = new LagMonitor();
  private final AtomicBoolean snapshotRequested = new AtomicBoolean();
  private final long startNanos;
  private volatile @Nullable RatisGroup group;
  private volatile @Nullable GroupStorage storage;
  private volatile @Nullable Thread startThread;
  private volatile boolean closed;
  private boolean confirmedAsVoter;

  /**
   * The shortest log that a leader has reported. This node is not ready before it has applied it.
   */
  private long catchUpIndex = Long.MAX_VALUE;

  private boolean addingVoter;
  private long pollCount;

  /**
   * Opens the data directory.
   *
   * @param onFatalError called on any thread when the log has stopped for good
   */
  public RatisLog(
      Settings settings, EventLoop loop, Network network, Consumer<Throwable> onFatalError)
      throws IOException {
    this.settings = settings;
    this.loop = loop;
    this.onFatalError = onFatalError;
    this.directory =
        MemberDirectory.open(
            settings.dataDirectory(),
            settings.address(),
            settings.consensusPort(),
            settings.format());
    this.probe = new MemberProbe(loop, network);
    this.startNanos = loop.getNanoTime();
    if (directory.isNewlyFormatted() || settings.skipRestartCheck()) {
      gate.openUnconditionally();
    }
  }

  /** Starts to join the group, and returns at once. */
  public void start(LogListener listener) {
    loop.execute(() -> poll(listener));
  }

  /**
   * Returns true once a leader has listed this process as a voter, while it keeps up. Call it on
   * the loop.
   */
  public boolean isVoter() {
    return confirmedAsVoter && !listLaggingVoters().contains(settings.address());
  }

  @Override
  public List<Address> listLaggingVoters() {
    return lagMonitor.listLaggingVoters(loop.getNanoTime());
  }

  @Override
  public void append(byte[] entry, Runnable onFailure) {
    submit(
        running -> running.append(entry),
        failure -> {
          if (failure != null) {
            onFailure.run();
          }
        });
  }

  @Override
  public void requestSnapshot() {
    snapshotRequested.set(true);
  }

  @Override
  public void startElection() {
    RatisGroup running = group;
    if (running == null || !isVoter()) {
      return;
    }
    // Ratis takes a monitor that another thread may hold during a sync.
    Thread.ofPlatform()
        .name("genlock-registry-election")
        .daemon()
        .start(
            () -> {
              try {
                running.startElection();
              } catch (IOException e) {
                LOG.warn("Could not start an election: {}", e.toString());
              }
            });
  }

  @Override
  public List<Address> getVoterAddresses() {
    RatisGroup running = group;
    return running == null ? List.of() : running.getVoters().stream().map(Member::address).toList();
  }

  /** Returns a handler that answers the other members' probes, and passes on all other frames. */
  public FrameHandler wrapHandler(Connection connection, FrameHandler handler) {
    return new FrameHandler() {
      @Override
      public void onFrame(byte[] buffer, int offset, int length) {
        if (buffer[offset] == FrameType.REGISTRY_MEMBER) {
          answerProbe(connection, buffer, offset, length);
        } else {
          handler.onFrame(buffer, offset, length);
        }
      }

      @Override
      public void onClosed() {
        handler.onClosed();
      }
    };
  }

  private void answerProbe(Connection connection, byte[] buffer, int offset, int length) {
    MemberReport request = MemberReport.decodeFrame(buffer, offset, length);
    if (request.founders().equals(directory.getFounders())) {
      // The reply must show every entry that this node acknowledges to an earlier leader.
      gate.fenceLeadersBefore(request.position().currentTerm());
    }
    MemberReport report = createReport();
    if (stopIfOldCopy(List.of(request)) || isUnconfirmedSoleVoter()) {
      report = null;
    }
    connection.send(report == null ? new byte[] {FrameType.REGISTRY_MEMBER} : report.encodeFrame());
    Member member = request.member();
    if (report != null && report.leading()) {
      // A restarted voter that lacks entries sends probes, but no vote requests.
      Objects.requireNonNull(group).replaceStalledChannel(member);
    }
    if (report != null
        && report.leading()
        && !addingVoter
        && request.founders().equals(report.founders())
        && !report.voters().contains(member)
        && !member.address().equals(settings.address())) {
      LOG.info("Adding the registry voter {}", member);
      addingVoter = true;
      submit(
          running -> running.addVoter(member),
          failure -> {
            addingVoter = false;
            if (failure != null) {
              LOG.warn("Could not add the registry voter {}: {}", member, failure.toString());
            }
          });
    }
  }

  /** Stops Ratis. The loop must still be running. */
  @Override
  public void close() throws IOException {
    Thread starting;
    synchronized (this) {
      closed = true;
      starting = startThread;
    }
    try {
      if (starting != null) {
        starting.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    try (var _ = storage) {
      RatisGroup running = group;
      if (running != null) {
        running.close();
      }
    }
  }

  /** Passes the failure of {@code request}, or null, to {@code onCompleted} on the loop. */
  private void submit(
      CheckedFunction<RatisGroup, CompletableFuture<RaftClientReply>, IOException> request,
      Consumer<@Nullable Throwable> onCompleted) {
    RatisGroup running = group;
    CompletableFuture<RaftClientReply> future;
    try {
      future =
          running == null
              ? CompletableFuture.failedFuture(new IOException("the log has not started"))
              : request.apply(running);
    } catch (IOException e) {
      future = CompletableFuture.failedFuture(e);
    }
    var _ =
        future.whenCompleteAsync(
            (reply, error) -> onCompleted.accept(error != null ? error : reply.getException()),
            loop::execute);
  }

  /** Ratis announces neither the loss of a leader nor its own shutdown, so both are polled. */
  private void poll(LogListener listener) {
    RatisGroup running = group;
    if (closed || (running != null && !running.isAlive())) {
      // After a disk failure Ratis takes 3 s to stop, in which store nodes must find the successor.
      listener.onLeaderChanged(null);
      if (!closed) {
        onFatalError.accept(
            new IOException("the Ratis server has stopped; its log names the cause"));
      }
      return;
    }
    loop.schedule(POLL_INTERVAL_NANOS, () -> poll(listener));
    if (!confirmedAsVoter) {
      advanceMembership(listener);
    } else {
      reportToSoleInitialVoter();
    }
    if (running != null) {
      running.recordCommitIndexes(lagMonitor, loop.getNanoTime());
      listener.onLeaderChanged(isUnconfirmedSoleVoter() ? null : running.findLeader());
    }
  }

  /**
   * A sole voter elects itself and commits without any message that the gate could refuse. So while
   * the gate is closed, neither the listener nor another node learns of its leadership or its log.
   */
  private boolean isUnconfirmedSoleVoter() {
    return !gate.isOpen() && isSoleVoter();
  }

  private boolean isSoleVoter() {
    RatisGroup running = group;
    return running != null && running.getVoters().equals(List.of(directory.getMember()));
  }

  /**
   * Stops a sole voter whose group has grown. This node had saved the second voter before any node
   * reported two. It can rejoin only if the others form a majority without it.
   */
  private boolean stopIfOldCopy(List<MemberReport> reports) {
    for (MemberReport report : reports) {
      int voterCount = report.voters().size();
      if (voterCount > 1 && report.founders().equals(directory.getFounders()) && isSoleVoter()) {
        String message =
            "%s is an old copy: it lists one voter, but the registry node at %s lists %d"
                .formatted(settings.dataDirectory(), report.member().address(), voterCount);
        onFatalError.accept(
            voterCount > 2
                ? new DamagedDataException(message + "; it rejoins if --registry lists all of them")
                : new IOException(
                    message
                        + " and is no majority alone; start this node from its current disk, or"
                        + " run 'genlock salvage' with that node's directory"));
        return true;
      }
    }
    return false;
  }

  /** An old copy of a sole founder asks nobody if its settings list no other address. */
  private void reportToSoleInitialVoter() {
    List<Address> founders = directory.getFounders().stream().map(Member::address).toList();
    if (founders.size() == 1
        && !founders.contains(settings.address())
        && pollCount++ % POLLS_PER_PROBE == 0) {
      probe.sendRequests(founders, Objects.requireNonNull(createReport()));
    }
  }

  private void advanceMembership(LogListener listener) {
    List<MemberReport> reports = probe.getReports();
    if (startThread == null) {
      List<Member> founders = chooseFounders(reports);
      if (!founders.isEmpty()) {
        startGroup(founders, listener);
      }
    }
    MemberReport ownReport = createReport();
    if (ownReport == null) {
      return;
    }
    List<MemberReport> related =
        reports.stream()
            .filter(r -> r.founders().isEmpty() || r.founders().equals(ownReport.founders()))
            .toList();
    Set<Address> others = new LinkedHashSet<>(settings.registryAddresses());
    ownReport.voters().forEach(voter -> others.add(voter.address()));
    related.forEach(report -> report.voters().forEach(voter -> others.add(voter.address())));
    others.remove(settings.address());
    if (stopIfOldCopy(related)) {
      return;
    }
    if (group != null && !gate.isOpen()) {
      gate.tryOpen(others, related, loop.getNanoTime() - startNanos);
    }
    boolean listed =
        ownReport.leading()
            || related.stream()
                .anyMatch(r -> r.leading() && r.voters().contains(ownReport.member()));
    for (MemberReport report : related) {
      if (report.leading()) {
        catchUpIndex = Math.min(catchUpIndex, report.position().lastEntryIndex());
      }
    }
    RatisGroup running = group;
    boolean caughtUp =
        ownReport.leading() || (running != null && running.getAppliedIndex() >= catchUpIndex);
    if (listed && caughtUp && gate.isOpen()) {
      confirmedAsVoter = true;
      probe.closeConnections();
      return;
    }
    if (pollCount++ % POLLS_PER_PROBE == 0) {
      probe.sendRequests(others, ownReport);
    }
    if (pollCount % POLLS_PER_WARNING == 0) {
      related.forEach(report -> others.remove(report.member().address()));
      LOG.warn("{} No answer for this cluster from {}.", describeWait(), others);
    }
  }

  private String describeWait() {
    if (startThread == null) {
      return "Creating a cluster needs every registry node, each with the same registry addresses.";
    }
    return gate.isOpen()
        ? "Waiting for a registry leader, which needs a majority of the voters."
        : "This node cannot vote until more voters confirm that its disk is not an old copy. If"
            + " they are lost, restart waiting nodes whose disks are current with"
            + " --vouch-for-disk, until a majority of the voters can vote.";
  }

  /** Returns the founders of the group to run, or none if that is not decided yet. */
  private List<Member> chooseFounders(List<MemberReport> reports) {
    if (!directory.getFounders().isEmpty()) {
      return directory.getFounders();
    }
    Set<Address> addresses = new HashSet<>(settings.registryAddresses());
    List<Member> members = new ArrayList<>(List.of(directory.getMember()));
    for (MemberReport report : reports) {
      if (!report.founders().isEmpty()) {
        return report.founders();
      }
      if (addresses.equals(new HashSet<>(report.registryAddresses()))) {
        members.add(report.member());
      }
    }
    members.sort(Comparator.comparing(Member::diskId));
    return members.size() == addresses.size() && directory.mayFoundGroup() ? members : List.of();
  }

  private synchronized void startGroup(List<Member> founders, LogListener listener) {
    if (closed) {
      return;
    }
    Runnable start =
        () -> {
          try {
            if (directory.getFounders().isEmpty()) {
              directory.joinGroup(founders);
            }
            GroupStorage opened = GroupStorage.open(directory.getGroupFiles(), onFatalError);
            storage = opened;
            group =
                RatisGroup.start(
                    directory,
                    new RpcGuard(directory.getMember().getPeerId(), gate, opened),
                    new RatisStateMachine(loop, listener, opened, snapshotRequested, onFatalError),
                    settings.snapshotInterval(),
                    settings.credentials());
          } catch (IOException | RuntimeException e) {
            onFatalError.accept(e);
          }
        };
    startThread = Thread.ofPlatform().name("genlock-registry-start").start(start);
  }

  /** Returns null while the log is loading, because its position is not known yet. */
  private @Nullable MemberReport createReport() {
    RatisGroup running = group;
    List<Address> addresses = settings.registryAddresses();
    if (running != null) {
      return new MemberReport(
          directory.getMember(),
          addresses,
          directory.getFounders(),
          gate.filterReportedVoters(directory.getMember(), running.getReportedVoters()),
          running.getPosition().merge(gate.getFloor()),
          running.isLeading());
    }
    return startThread == null && directory.getFounders().isEmpty()
        ? new MemberReport(
            directory.getMember(), addresses, List.of(), List.of(), LogPosition.EMPTY, false)
        : null;
  }
}
