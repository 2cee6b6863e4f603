package dev.genlock.simulator;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import dev.genlock.simulator.machine.WriteFault;
import org.jspecify.annotations.Nullable;

/** A node of the simulated cluster, which can be stopped and started again. */
interface Server {
  /** Fixed, so that a seed's run does not depend on the heap of the simulator. */
  NodeCapabilities CAPABILITIES = new NodeCapabilities(ClusterVersion.SUPPORTED, 1L << 30);

  SimulatedHost getHost();

  /** Takes effect at the next start. */
  void setCapabilities(NodeCapabilities capabilities);

  /** Starts a new process on a host that has none. */
  void start();

  /** Sets or, with null, cancels the fault of a later write to the node's disk. */
  void setWriteFault(@Nullable WriteFault fault);

  /** Ends the process, if there is one, and makes sure that one runs after {@code downNanos}. */
  default void crash(boolean powerLoss, long downNanos) {
    SimulatedHost host = getHost();
    Scheduler scheduler = host.getScheduler();
    scheduler.trace(host.getName(), () -> powerLoss ? "loses power" : "is killed");
    host.stopProcess(powerLoss);
    scheduler.schedule(
        downNanos,
        () -> {
          if (host.findProcess() == null) {
            scheduler.trace(host.getName(), () -> "restarts");
            start();
          }
        });
  }
}
