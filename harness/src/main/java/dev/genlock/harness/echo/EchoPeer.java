package dev.genlock.harness.echo;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.bench.Peer;
import dev.genlock.harness.workload.Workload;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.CpuShares;
import dev.genlock.launcher.cluster.JavaCommand;
import dev.genlock.protocol.netty.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One {@code genlock bench echo} process on loopback in the place of each store node. */
public final class EchoPeer implements Peer {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-Xmx512m",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  @Override
  public String getName() {
    return "the echo servers";
  }

  @Override
  public Instance start(
      Workload workload,
      List<Integer> serverCpus,
      NettyNetwork network,
      Consumer<String> progress) {
    int basePort = ClusterOptions.DEFAULT.withFreeBasePort().basePort();
    List<Address> addresses =
        IntStream.range(0, workload.getSpec().cluster().storeNodeCount())
            .mapToObj(index -> new Address("127.0.0.1", basePort + index))
            .toList();
    LocalServers servers = new LocalServers(workload, addresses, network);
    try {
      for (int index = 0; index < addresses.size(); index++) {
        servers.launch(
            addresses.get(index), CpuShares.selectCpus(serverCpus, index, addresses.size()));
      }
      return servers;
    } catch (RuntimeException error) {
      servers.close();
      throw error;
    }
  }

  private static final class LocalServers extends EchoTarget implements Instance {
    private final List<Process> processes = new ArrayList<>();

    LocalServers(Workload workload, List<Address> addresses, NettyNetwork network) {
      super(workload, addresses, /* messagesPerRead= */ 1, network);
    }

    /** Returns when the server has printed that it listens. It exits with this process. */
    void launch(Address address, List<Integer> cpus) {
      List<String> command = CpuShares.createCommandPrefix(cpus);
      command.addAll(JavaCommand.createCommand(JVM_OPTIONS));
      command.addAll(List.of("bench", "echo", "--listen=" + address, "--exit-at-end-of-input"));
      try {
        Process process =
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        processes.add(process);
        if (process.inputReader().readLine() == null) {
          throw new GenlockException(
              ErrorCode.UNAVAILABLE, "the echo server " + address + " did not start");
        }
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }

    @Override
    public List<ProcessHandle> getProcesses() {
      return processes.stream().map(Process::toHandle).toList();
    }

    @Override
    public long getTableBytes() {
      return 0;
    }

    @Override
    public void close() {
      processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }
}
