package dev.genlock.store.replication;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.DeploymentDelta;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.core.image.TableDelta;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.disk.TestDiskBudgets;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * One replica without a disk. The test supplies its peers' messages, and receives the replica's
 * through the real codec.
 */
final class ReplicaFixture implements AutoCloseable {
  static final int SHARD_ID = 1;
  static final List<String> VOTER_IDS = List.of("a", "b", "c");
  static final String CACHE_ID = "d";
  static final String SECOND_CACHE_ID = "e";

  static final long INCARNATION = 1;
  private static final Address REGISTRY_ADDRESS = new Address("registry", 1);

  final ShardReplica replica;
  final PeerLinks links;
  final RegistrySession session;
  final List<NodeMessage.ProposeRoster> proposals = new ArrayList<>();

  /** The registry process that answers clock queries with the local time, or 0 for none. */
  long referenceId;

  private final TableMemory memory = new TableMemory();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<ScheduledTask> timers = new ArrayList<>();
  private final List<SentMessage> sentMessages = new ArrayList<>();

  long suspendedNanos;
  private long nowNanos;

  private record ScheduledTask(long dueNanos, Runnable task) {}

  private record SentMessage(String nodeId, PeerMessage message) {}

  ReplicaFixture(String nodeId) {
    this(nodeId, VisibilitySettings.DEFAULT);
  }

  ReplicaFixture(String nodeId, VisibilitySettings visibility) {
    EventLoop loop = createLoop();
    Network network =
        createProxy(Network.class, (_, args) -> connect((Address) args[0], (FrameHandler) args[2]));
    session =
        new RegistrySession(
            loop,
            loop::execute,
            network,
            List.of(REGISTRY_ADDRESS),
            createRegistration(nodeId),
            createProxy(
                RegistrySession.Listener.class,
                (name, args) ->
                    name.equals("createLeaseRequest")
                        ? new NodeMessage.LeaseRequest(
                            (long) args[0], nodeId, INCARNATION, 0, 0, List.of(), List.of(), false)
                        : null));
    session.start(RegistryPosition.NONE);
    runTasks();
    runTimers();
    timers.clear();
    MeterRegistry meters = new SimpleMeterRegistry();
    links =
        new PeerLinks(
            loop, network, session, FrameBudget.LARGEST, new SimpleMeterRegistry(), (_, _) -> {});
    ReplicaContext context =
        new ReplicaContext(
            loop,
            null,
            TestDiskBudgets.createUnlimited(),
            memory,
            TestArchives.createStore(memory),
            new ShardLinks(links, new Handoff(loop, loop), session),
            session,
            BatchLimits.DEFAULT,
            visibility,
            new ReplicationMetrics(meters));
    replica = new ShardReplica(SHARD_ID, context, ReplicaKind.CACHE);
    session.getReferenceClocks().setListener(replica::handleClockSample);
  }

  /** Returns a session that only names the process. */
  static RegistrySession createUnstartedSession(EventLoop loop, String nodeId) {
    return new RegistrySession(
        loop, loop::execute, null, List.of(REGISTRY_ADDRESS), createRegistration(nodeId), null);
  }

  private static NodeMessage.Register createRegistration(String nodeId) {
    Address address = new Address(nodeId, 1);
    return new NodeMessage.Register(
        nodeId,
        INCARNATION,
        null,
        "disk",
        "zone",
        address,
        address,
        1,
        NodeCapabilities.OF_THIS_PROCESS);
  }

  /** Applies a roster in which the voters are the readers. */
  void startTerm(long term, String primaryId, List<String> targetCacheIds) {
    replica.updateRoster(
        new Roster(
            SHARD_ID,
            1,
            term,
            term,
            primaryId,
            false,
            VOTER_IDS.stream().map(id -> new Roster.Voter(id, "disk")).toList(),
            VOTER_IDS,
            VOTER_IDS.stream().map(id -> new Roster.Reader(id, INCARNATION)).toList(),
            List.of(),
            new Roster.Target(primaryId, VOTER_IDS, targetCacheIds)));
    runTasks();
  }

  void deliverMessage(String senderId, PeerMessage message) {
    replica.receive(new Roster.Reader(senderId, INCARNATION), message);
    runTasks();
  }

  /** Starts a read of a pending row. The list receives the read's result. */
  List<Boolean> startRead() {
    List<Boolean> results = new ArrayList<>();
    replica.awaitCommitted(results::add);
    runTasks();
    return results;
  }

  /** Returns the messages of {@code type} that the replica has sent to {@code nodeId}. */
  <T> List<T> listSent(String nodeId, Class<T> type) {
    runTasks();
    return sentMessages.stream()
        .filter(sent -> sent.nodeId.equals(nodeId) && type.isInstance(sent.message))
        .map(sent -> type.cast(sent.message))
        .toList();
  }

  void runTimers() {
    timers.forEach(timer -> tasks.add(timer.task));
    timers.clear();
    runTasks();
  }

  long getNowNanos() {
    return nowNanos;
  }

  /** Moves the clock to {@code timeNanos}, and runs each timer at its time. */
  void advanceTo(long timeNanos) {
    runTasks();
    timers.sort(Comparator.comparingLong(ScheduledTask::dueNanos));
    while (!timers.isEmpty() && timers.getFirst().dueNanos <= timeNanos) {
      ScheduledTask timer = timers.removeFirst();
      nowNanos = timer.dueNanos;
      timer.task.run();
      runTasks();
      timers.sort(Comparator.comparingLong(ScheduledTask::dueNanos));
    }
    nowNanos = timeNanos;
  }

  @Override
  public void close() {
    memory.close();
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  private EventLoop createLoop() {
    RandomGenerator random = new SplittableRandom(1);
    return createProxy(
        EventLoop.class,
        (name, args) ->
            switch (name) {
              case "getRandom" -> random;
              case "execute" -> tasks.add((Runnable) args[0]);
              case "schedule" -> {
                ScheduledTask timer =
                    new ScheduledTask(nowNanos + (long) args[0], (Runnable) args[1]);
                timers.add(timer);
                yield (EventLoop.Timer) () -> timers.remove(timer);
              }
              case "getSuspendedNanos" -> suspendedNanos;
              case "getLeaseNanoTime" -> nowNanos + suspendedNanos;
              default -> nowNanos;
            });
  }

  Connection connect(Address address, FrameHandler handler) {
    return createProxy(
        Connection.class,
        (_, args) -> {
          byte[] frame = (byte[]) args[0];
          if (address.equals(REGISTRY_ADDRESS)) {
            answerAsRegistry(
                MessageCodec.decodeFrame(frame, 0, frame.length, NodeMessage.class), handler);
          } else {
            for (PeerMessage message : PeerFrames.decode(frame, 0, (int) args[2]).messages()) {
              sentMessages.add(new SentMessage(address.host(), message));
            }
          }
          return null;
        });
  }

  private void answerAsRegistry(NodeMessage message, FrameHandler handler) {
    if (message instanceof NodeMessage.ProposeRoster proposal) {
      proposals.add(proposal);
      return;
    }
    if (message instanceof NodeMessage.ClockQuery query) {
      if (referenceId != 0) {
        sendAsRegistry(
            new RegistryMessage.ClockReply(query.sentNanos(), referenceId, nowNanos, false),
            handler);
      }
      return;
    }
    RegistryMessage reply =
        message instanceof NodeMessage.LeaseRequest request
            ? new RegistryMessage.LeaseGrant(
                request.requestId(), 1, 0, List.of(createImage()), null, List.of())
            : new RegistryMessage.Registered("cluster", INCARNATION);
    sendAsRegistry(reply, handler);
  }

  private static void sendAsRegistry(RegistryMessage reply, FrameHandler handler) {
    byte[] frame = MessageCodec.encodeFrame(reply);
    handler.onFrame(frame, 0, frame.length);
  }

  private static ImageDelta createImage() {
    List<NodeInfo> nodes = new ArrayList<>();
    for (String id : List.of("a", "b", "c", CACHE_ID, SECOND_CACHE_ID)) {
      Address address = new Address(id, 1);
      nodes.add(new NodeInfo(id, INCARNATION, "disk", "zone", address, address, 1, true, false));
    }
    return new ImageDelta(
        0,
        1,
        ClusterVersion.RELEASE_0_4_1,
        createDelta(List.of()),
        createDelta(List.of()),
        createDelta(List.of()),
        DeploymentDelta.EMPTY,
        createDelta(nodes),
        RosterDelta.EMPTY,
        createDelta(List.of()),
        createDelta(List.of()),
        createDelta(List.of()));
  }

  private static <K extends Comparable<? super K>, V> TableDelta<K, V> createDelta(List<V> values) {
    return new TableDelta<K, V>(values, List.of());
  }

  /** {@code handler} receives the name and the arguments of each call. */
  static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, args) -> handler.apply(method.getName(), args)));
  }
}
