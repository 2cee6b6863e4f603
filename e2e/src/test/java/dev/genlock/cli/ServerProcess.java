package dev.genlock.cli;

import dev.genlock.launcher.cluster.JavaCommand;
import dev.genlock.launcher.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts nodes that are not members of a {@link LocalCluster}, but connect to one. */
final class ServerProcess {
  private ServerProcess() {}

  /** Returns a mutable command line. */
  static List<String> createCommand(LocalCluster cluster, int heapMebibytes, String... options) {
    List<String> command =
        JavaCommand.createCommand(List.of("-Xmx" + heapMebibytes + "m", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("server", "--stores=" + cluster.getStoreAddresses().getFirst()));
    command.addAll(List.of(options));
    return command;
  }

  static Process startProcess(List<String> command, Path logFile) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }
}
