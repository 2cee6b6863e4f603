package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.core.image.Address;
import dev.genlock.harness.echo.EchoServer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code genlock bench echo}. */
@Command(name = "echo", description = "Run a server that only answers, for 'worker --echo-port'.")
final class EchoCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description =
          "The address to listen on. Connections are neither authenticated nor encrypted.")
  private Address address;

  @Option(names = "--exit-at-end-of-input", hidden = true)
  private boolean exitsAtEndOfInput;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (EchoServer _ = new EchoServer(address)) {
      System.out.println("listening on " + address);
      if (exitsAtEndOfInput) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        Thread.currentThread().join();
      }
    }
    return ExitCodes.SUCCESS;
  }
}
