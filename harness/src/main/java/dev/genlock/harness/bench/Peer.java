package dev.genlock.harness.bench;

import dev.genlock.harness.workload.Workload;
import dev.genlock.protocol.netty.NettyNetwork;
import java.util.List;
import java.util.function.Consumer;

/** Another system that the benchmark can measure with the same workload. */
public interface Peer {
  String getName();

  /**
   * Starts the servers and loads the workload's rows.
   *
   * @param serverCpus the CPUs to pin the servers to; empty for no pinning
   */
  Instance start(
      Workload workload, List<Integer> serverCpus, NettyNetwork network, Consumer<String> progress);

  /** A running peer. Closing it stops its servers. */
  interface Instance extends Target {
    List<ProcessHandle> getProcesses();

    /** Returns the memory that the servers report for their data. */
    long getTableBytes();
  }
}
