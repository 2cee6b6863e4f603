package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** The local copies of remote input files, which DuckDB needs. Thread-safe. */
final class Downloads implements AutoCloseable {
  private static final int THREAD_COUNT = 16;

  private final Map<DataLocation, LocalFile> filesByLocation = new HashMap<>();

  synchronized List<DataFile> fetchFiles(List<DataLocation> locations) {
    Map<DataLocation, Future<LocalFile>> results = new LinkedHashMap<>();
    AtomicBoolean hasFailed = new AtomicBoolean();
    try (ExecutorService workers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (DataLocation location : locations) {
        if (!filesByLocation.containsKey(location)) {
          results.computeIfAbsent(
              location, _ -> workers.submit(() -> fetchFile(location, hasFailed)));
        }
      }
    }
    results.forEach(
        (location, result) -> {
          if (result.state() == Future.State.SUCCESS) {
            filesByLocation.put(location, result.resultNow());
          }
        });
    results.forEach(
        (location, result) -> {
          if (result.state() == Future.State.FAILED
              && !(result.exceptionNow() instanceof CancellationException)) {
            throw invalidArgument(location + " cannot be read: " + result.exceptionNow());
          }
        });
    return locations.stream()
        .map(
            location ->
                new DataFile(
                    location, Objects.requireNonNull(filesByLocation.get(location)).path()))
        .toList();
  }

  private static LocalFile fetchFile(DataLocation location, AtomicBoolean hasFailed)
      throws IOException {
    if (hasFailed.get()) {
      throw new CancellationException();
    }
    try {
      return location.fetchLocalFile();
    } catch (IOException | RuntimeException e) {
      hasFailed.set(true);
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    try {
      for (LocalFile file : filesByLocation.values()) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
