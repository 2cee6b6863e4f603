package dev.genlock.cli.definition;

import dev.genlock.cli.command.InputFiles;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Parameters;

/** The file arguments of {@code plan} and {@code apply}. */
final class DefinitionFiles {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A YAML or JSON definition file, or - for stdin.")
  private List<Path> files;

  Map<String, List<DefinitionFile>> createRequestBody() throws IOException {
    List<DefinitionFile> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(new DefinitionFile(file.toString(), InputFiles.readText(file)));
    }
    return Map.of("files", contents);
  }
}
