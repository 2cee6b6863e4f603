package dev.genlock.launcher.cluster;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The contents of {@code cluster.json}, which marks a directory as a local cluster's. */
record ClusterFile(int version, ClusterOptions options) {
  private static final String FILE_NAME = "cluster.json";
  private static final int CURRENT_VERSION = 1;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  static Optional<ClusterOptions> readOptions(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      ClusterFile contents = MAPPER.readValue(file, ClusterFile.class);
      if (contents.version != CURRENT_VERSION) {
        throw GenlockException.invalidArgument(
            "%s: version must be %d, but is %d".formatted(file, CURRENT_VERSION, contents.version));
      }
      return Optional.of(contents.options);
    } catch (JacksonException error) {
      throw GenlockException.invalidArgument(file + ": " + error.getOriginalMessage());
    }
  }

  static void writeOptions(Path directory, ClusterOptions options) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    Files.write(
        temporaryFile,
        MAPPER
            .writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(new ClusterFile(CURRENT_VERSION, options)),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
