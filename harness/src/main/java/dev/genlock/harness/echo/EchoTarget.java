package dev.genlock.harness.echo;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Running {@link EchoServer}s, over which the reading clients are spread evenly. Each client uses
 * as few as a store's client could: one if a read takes one message, and otherwise a third of them,
 * which is what holds one of three replicas of every shard.
 */
public class EchoTarget implements Target {
  private static final int REPLICA_COUNT = 3;

  private final List<Address> addresses;
  private final double messagesPerRead;
  private final int serversPerClient;
  private final Network network;
  private final MessageSizes sizes;
  private final LongAdder readMessageCount = new LongAdder();

  /** Creates a target whose reads each send {@code messagesPerRead} messages on average. */
  public EchoTarget(
      Workload workload, List<Address> addresses, double messagesPerRead, Network network) {
    checkMessagesPerRead(messagesPerRead, addresses.size());
    this.addresses = addresses;
    this.messagesPerRead = messagesPerRead;
    serversPerClient =
        messagesPerRead == 1
            ? 1
            : Math.max((int) Math.ceil(messagesPerRead), addresses.size() / REPLICA_COUNT);
    this.network = network;
    sizes = new MessageSizes(workload);
  }

  /** Throws unless each message of a read can go to a different one of {@code serverCount}. */
  public static void checkMessagesPerRead(double messagesPerRead, int serverCount) {
    if (!(messagesPerRead >= 1 && messagesPerRead <= serverCount)) {
      throw GenlockException.invalidArgument(
          "the echo's messages per read must be from 1 to its server count %d, but are %s"
              .formatted(serverCount, messagesPerRead));
    }
  }

  @Override
  public CompletableFuture<ReadClient> openReadClient(
      EventLoop loop, int clientIndex, List<WorkloadDeployment> deployments) {
    return CompletableFuture.completedFuture(createClient(loop, clientIndex * serversPerClient));
  }

  @Override
  public CompletableFuture<WriteClient> openWriteClient(EventLoop loop) {
    int serverIndex = ThreadLocalRandom.current().nextInt(addresses.size());
    return CompletableFuture.completedFuture(createClient(loop, serverIndex));
  }

  @Override
  public boolean promisesReadAfterWrite() {
    return false;
  }

  @Override
  public long getReadMessageCount() {
    return readMessageCount.sum();
  }

  @Override
  public void close() {
    // The connections end with the network.
  }

  private EchoClient createClient(EventLoop loop, int firstServerIndex) {
    List<EchoConnection> connections =
        IntStream.range(firstServerIndex, firstServerIndex + serversPerClient)
            .mapToObj(
                index -> new EchoConnection(network, addresses.get(index % addresses.size()), loop))
            .toList();
    return new EchoClient(connections, messagesPerRead, loop, sizes, readMessageCount);
  }
}
