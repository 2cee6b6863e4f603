package dev.genlock.harness.command;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.breakdown.Machine;
import dev.genlock.harness.breakdown.MonitorFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code genlock bench monitor}. */
@Command(
    name = "monitor",
    description = "Record how a server's machine spends its time, for 'merge', until stopped.")
final class MonitorCommand implements Callable<Void> {
  @Option(names = "--role", required = true, description = "The report's line, such as store.")
  private String role;

  @Option(
      names = "--name",
      required = true,
      description = "The machine's host as clients know it, or a store node's HOST:PORT.")
  private String name;

  @Option(
      names = "--pid",
      paramLabel = "PID",
      split = ",",
      required = true,
      description = "The server processes.")
  private List<Long> pids;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "The file to write.")
  private Path file;

  @Override
  public Void call() throws IOException, InterruptedException {
    Machine machine = Machine.ofProcesses(role, name, pids);
    if (machine.cpus().isEmpty()) {
      throw GenlockException.invalidArgument("--pid: /proc has no process " + pids.getFirst());
    }
    MonitorFile.writeSamples(machine, file);
    return null;
  }
}
