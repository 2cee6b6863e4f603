package dev.genlock.cli.definition;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Writes a starter definition file. */
@Command(name = "init", description = "Write a starter definition file.")
public final class InitCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      defaultValue = "features.yaml",
      description = "Default: ${DEFAULT-VALUE}.")
  private Path file;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(file)) {
      throw new GenlockException(ErrorCode.CONFLICT, file + " already exists");
    }
    try (InputStream starter = InitCommand.class.getResourceAsStream("starter.yaml")) {
      Files.copy(starter, file);
    }
    output.printResult(
        Map.of("file", file.toString()),
        () -> "Wrote %s. Register it with: genlock apply %s --wait".formatted(file, file));
    return ExitCodes.SUCCESS;
  }
}
