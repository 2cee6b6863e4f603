package dev.genlock.harness.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Gives each process a wall clock of its own with libfaketime. Monotonic clocks stay real. */
final class WallClocks {
  static final String UNSUPPORTED_REASON =
      "it needs libfaketimeMT.so.1, from the package libfaketime";

  private final Path library;
  private final Path directory;

  private WallClocks(Path library, Path directory) {
    this.library = library;
    this.directory = directory;
  }

  /** Returns clocks whose offsets are files in {@code directory}, if the library is installed. */
  static Optional<WallClocks> create(Path directory) {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
        .flatMap(
            parent ->
                Stream.of("faketime", "libfaketime")
                    .map(name -> Path.of("/usr", parent, name, "libfaketimeMT.so.1")))
        .filter(Files::exists)
        .findFirst()
        .map(library -> new WallClocks(library, directory));
  }

  List<String> getCommandPrefix(String processId) {
    if (!Files.exists(directory.resolve(processId))) {
      setOffset(processId, 0);
    }
    return List.of(
        "env",
        "LD_PRELOAD=" + library,
        "FAKETIME_TIMESTAMP_FILE=" + directory.resolve(processId),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_DISABLE_SHM=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }

  /** Steps the process's wall clock to {@code offsetSeconds} from the real time, within 2 s. */
  void setOffset(String processId, long offsetSeconds) {
    try {
      Files.createDirectories(directory);
      Path file =
          Files.writeString(
              directory.resolve(processId + ".tmp"), "%+d\n".formatted(offsetSeconds));
      Files.move(file, directory.resolve(processId), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
