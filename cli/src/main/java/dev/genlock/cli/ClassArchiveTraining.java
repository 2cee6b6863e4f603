package dev.genlock.cli;

import dev.genlock.cli.command.Output;
import dev.genlock.core.image.Address;

/** Loads the classes that most commands need, so that the build can archive them. */
public final class ClassArchiveTraining {
  private ClassArchiveTraining() {}

  public static void main(String[] arguments) {
    Genlock.createCommandLine().execute("--help");
    System.out.println(
        Output.MAPPER.readTree(Output.MAPPER.writeValueAsString(new Address("localhost", 0))));
  }
}
