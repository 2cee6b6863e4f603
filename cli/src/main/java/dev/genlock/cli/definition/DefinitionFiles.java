package dev.genlock.cli.definition;

import dev.genlock.cli.command.InputFiles;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest.DefinitionFile;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Parameters;

/** The file arguments of {@code validate}, {@code plan} and {@code apply}. */
public final class DefinitionFiles {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "A YAML or JSON definition file, a directory to search for them, or - for stdin.")
  private List<Path> paths;

  Map<String, List<DefinitionFile>> createRequestBody() throws IOException {
    return Map.of("files", readFiles());
  }

  List<DefinitionFile> readFiles() throws IOException {
    return readFiles(paths);
  }

  /** Reads each file once. A directory stands for the definition files below it. */
  public static List<DefinitionFile> readFiles(List<Path> paths) throws IOException {
    List<DefinitionFile> contents = new ArrayList<>();
    Set<Path> seenFiles = new HashSet<>();
    for (Path path : paths) {
      for (Path file : Files.isDirectory(path) ? findFiles(path) : List.of(path)) {
        if (seenFiles.add(Files.isRegularFile(file) ? file.toRealPath() : file)) {
          contents.add(new DefinitionFile(file.toString(), InputFiles.readText(file)));
        }
      }
    }
    return contents;
  }

  /** Follows links and skips hidden names. A directory that cannot be read fails the command. */
  private static List<Path> findFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return !directory.equals(root) && directory.getFileName().toString().startsWith(".")
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.getFileName().toString().matches("(?is)[^.].*\\.(yaml|yml|json)")) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    if (files.isEmpty()) {
      throw GenlockException.invalidArgument(
          "directory " + root + " has no .yaml, .yml or .json file");
    }
    return files.stream().sorted().toList();
  }
}
