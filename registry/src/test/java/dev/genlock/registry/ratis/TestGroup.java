package dev.genlock.registry.ratis;

import static org.awaitility.Awaitility.await;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.registry.consensus.LogListener;
import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Members of a real Ratis group on loopback, each around a state machine that lists strings. */
final class TestGroup implements AutoCloseable {
  static final String UNREADABLE_VALUE = "unreadable";

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path root;
  private final int snapshotInterval;
  private final List<Address> addresses = new ArrayList<>();
  private final List<Integer> consensusPorts = new ArrayList<>();
  private final Map<Integer, Node> nodes = new TreeMap<>();

  TestGroup(Path root, int memberCount, int snapshotInterval) throws IOException {
    this.root = root;
    this.snapshotInterval = snapshotInterval;
    for (int index = 0; index < memberCount; index++) {
      addAddress();
    }
    for (int index = 0; index < memberCount; index++) {
      start(index, false);
    }
    waitUntilAllVote();
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .until(condition);
  }

  /** Extends the settings of the members that start from now on. Returns the new index. */
  int addAddress() {
    addresses.add(new Address("127.0.0.1", FreePorts.findPort()));
    consensusPorts.add(FreePorts.findPort());
    return addresses.size() - 1;
  }

  Path getDirectory(int index) {
    return root.resolve("member-" + index);
  }

  int getConsensusPort(int index) {
    return consensusPorts.get(index);
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  Node start(int index, boolean skipRestartCheck) throws IOException {
    return start(index, skipRestartCheck, addresses.size());
  }

  /** Starts a member whose settings list only the first {@code addressCount} addresses. */
  Node start(int index, boolean skipRestartCheck, int addressCount) throws IOException {
    Node node = new Node(index, skipRestartCheck, addressCount);
    nodes.put(index, node);
    return node;
  }

  void stop(int index) throws IOException {
    nodes.remove(index).close();
  }

  void waitUntilAllVote() {
    waitUntil(() -> nodes.values().stream().allMatch(Node::isVoter));
  }

  int findLeaderIndex() {
    return nodes.values().stream()
        .filter(Node::isLeading)
        .mapToInt(n -> n.index)
        .findFirst()
        .orElse(-1);
  }

  int waitForLeader() {
    return await().atMost(TIMEOUT).until(this::findLeaderIndex, index -> index >= 0);
  }

  /** Appends {@code value} at the leader, repeatedly if needed, until the leader has applied it. */
  void commit(String value) {
    waitUntil(
        () -> {
          Node leader = nodes.get(findLeaderIndex());
          if (leader == null) {
            return false;
          }
          AtomicBoolean failed = leader.append(value);
          waitUntil(() -> failed.get() || !leader.isLeading() || leader.values.contains(value));
          return leader.values.contains(value);
        });
  }

  void waitUntilAllApplied(String value) {
    waitUntil(() -> nodes.values().stream().allMatch(node -> node.values.contains(value)));
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes.values()) {
      node.close();
    }
  }

  /** One process. */
  final class Node implements LogListener {
    final List<String> values = new CopyOnWriteArrayList<>();
    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final AtomicInteger fatalErrorCount = new AtomicInteger();
    final RatisLog log;
    volatile boolean snapshotRestored;
    volatile boolean ignoresNewProbes;
    private final int index;
    private final Address address;
    private final NettyNetwork network = new NettyNetwork();
    private final EventLoop loop = network.createLoop("test-member");
    private volatile Address leader;

    private Node(int index, boolean skipRestartCheck, int addressCount) throws IOException {
      this.index = index;
      address = addresses.get(index);
      RatisLog.Settings settings =
          new RatisLog.Settings(
              address,
              List.copyOf(addresses.subList(0, addressCount)),
              consensusPorts.get(index),
              getDirectory(index),
              true,
              skipRestartCheck,
              snapshotInterval,
              null);
      log =
          new RatisLog(
              settings,
              loop,
              network,
              error -> {
                fatalErrorCount.incrementAndGet();
                fatalError.complete(error);
              });
      FrameHandler ignoring =
          new FrameHandler() {
            @Override
            public void onFrame(byte[] buffer, int offset, int length) {}

            @Override
            public void onClosed() {}
          };
      network.listen(
          address,
          List.of(loop),
          connection -> ignoresNewProbes ? ignoring : log.wrapHandler(connection, ignoring));
      log.start(this);
    }

    boolean isLeading() {
      return address.equals(leader);
    }

    boolean isVoter() {
      return CompletableFuture.supplyAsync(log::isVoter, loop::execute).join();
    }

    /** Returns a flag that is set if the log reports a failure. */
    AtomicBoolean append(String value) {
      AtomicBoolean failed = new AtomicBoolean();
      loop.execute(
          () -> log.append(value.getBytes(StandardCharsets.UTF_8), () -> failed.set(true)));
      return failed;
    }

    @Override
    public void apply(byte[] entry) {
      String value = new String(entry, StandardCharsets.UTF_8);
      if (value.equals(UNREADABLE_VALUE)) {
        throw new IllegalArgumentException("cannot decode the entry");
      }
      values.add(value);
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
      List<String> captured = List.copyOf(values);
      return () -> MessageCodec.encode(captured);
    }

    @Override
    public Runnable decodeSnapshot(byte[] snapshot) {
      return () -> {
        values.clear();
        values.addAll(List.of(MessageCodec.decode(snapshot, String[].class)));
        snapshotRestored = true;
      };
    }

    @Override
    public void onLeaderChanged(Address newLeader) {
      leader = newLeader;
    }

    private void close() throws IOException {
      log.close();
      network.close();
    }
  }
}
