package dev.genlock.harness.echo;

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

/** Running {@link EchoServer}s, over which the reading clients are spread evenly. */
public class EchoTarget implements Target {
  private final List<Address> addresses;
  private final Network network;
  private final MessageSizes sizes;
  private final LongAdder readMessageCount = new LongAdder();

  public EchoTarget(Workload workload, List<Address> addresses, Network network) {
    this.addresses = addresses;
    this.network = network;
    sizes = new MessageSizes(workload);
  }

  @Override
  public CompletableFuture<ReadClient> openReadClient(
      EventLoop loop, int clientIndex, List<WorkloadDeployment> deployments) {
    return CompletableFuture.completedFuture(createClient(loop, clientIndex % addresses.size()));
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

  private EchoClient createClient(EventLoop loop, int serverIndex) {
    return new EchoClient(network, addresses.get(serverIndex), loop, sizes, readMessageCount);
  }
}
