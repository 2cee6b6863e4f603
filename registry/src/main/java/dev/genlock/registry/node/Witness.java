package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.membership.ProcessRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One registry node's record of the reader leases that it has extended. Every registry node is a
 * witness, leader or not, so store nodes keep reading through an election.
 *
 * <p>A process may answer reads only within the reader lease time after a request that the leader
 * granted, or that a majority of witnesses granted. A witness that has applied the failure of a
 * process grants nothing more to it until the process has seen that epoch too. So once the leader
 * and a majority have each been silent towards it for the reader fence time, it cannot be reading.
 */
final class Witness {
  private final EventLoop loop;
  private final RegistryNodeSettings settings;
  private final long startNanos;
  private final Map<ProcessRef, Long> grantNanosByProcess = new HashMap<>();
  private final Map<String, Long> changeEpochsByNodeId = new HashMap<>();
  private long snapshotEpoch;

  Witness(EventLoop loop, RegistryNodeSettings settings) {
    this.loop = loop;
    this.settings = settings;
    startNanos = loop.getNanoTime();
  }

  void recordDelta(ImageDelta delta) {
    delta.nodes().updated().forEach(node -> changeEpochsByNodeId.put(node.id(), delta.epoch()));
    delta.nodes().removed().forEach(changeEpochsByNodeId::remove);
    long nowNanos = loop.getNanoTime();
    grantNanosByProcess
        .values()
        .removeIf(granted -> nowNanos - granted >= LeaseTimes.READER_FENCE_NANOS);
  }

  void recordSnapshot(ClusterImage image) {
    changeEpochsByNodeId.clear();
    snapshotEpoch = image.epoch();
  }

  /**
   * Notes a grant under {@code image}. One that shows the process as failed lets it read nothing.
   */
  void recordGrant(ProcessRef process, ClusterImage image) {
    if (isLive(process, image)) {
      grantNanosByProcess.put(process, loop.getNanoTime());
    }
  }

  RegistryMessage.@Nullable WitnessGrant tryGrant(
      NodeMessage.WitnessRequest request, ClusterImage image) {
    ProcessRef process = new ProcessRef(request.nodeId(), request.incarnation());
    // An earlier process of this node may have vouched for a failure that an old disk lacks. After
    // one fence time the failed process has lost its lease on the image as well.
    if (loop.getNanoTime() - startNanos < LeaseTimes.FENCE_NANOS
        || !isLive(process, image)
        || request.knownEpoch()
            < changeEpochsByNodeId.getOrDefault(request.nodeId(), snapshotEpoch)) {
      return null;
    }
    recordGrant(process, image);
    return new RegistryMessage.WitnessGrant(
        request.requestId(), settings.address(), settings.registryAddresses().size());
  }

  /** Returns the processes of {@code query} that cannot hold a reader lease from this witness. */
  RegistryMessage.WitnessReport report(NodeMessage.WitnessQuery query, ClusterImage image) {
    long nowNanos = loop.getNanoTime();
    List<Roster.Reader> fenced = new ArrayList<>();
    for (Roster.Reader reader : query.processes()) {
      long grantNanos =
          grantNanosByProcess.getOrDefault(
              new ProcessRef(reader.nodeId(), reader.incarnation()), startNanos);
      if (image.epoch() >= query.epoch()
          && nowNanos - grantNanos >= LeaseTimes.READER_FENCE_NANOS) {
        fenced.add(reader);
      }
    }
    return new RegistryMessage.WitnessReport(settings.address(), query.epoch(), fenced);
  }

  static boolean isLive(ProcessRef process, ClusterImage image) {
    NodeInfo node = image.nodes().get(process.nodeId());
    return node != null && node.live() && process.matches(node);
  }
}
