package dev.genlock.harness.breakdown;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The samples of a server's machine, as JSON Lines: the {@link Machine}, and then each sample. */
public record MonitorFile(Machine machine, List<Machine.Sample> samples) {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Writes a sample every 2 s until the thread is interrupted. The file can be read meanwhile. */
  public static void writeSamples(Machine machine, Path file)
      throws IOException, InterruptedException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (Object line = machine; ; line = machine.takeSample()) {
        writer.write(JsonCodec.getMapper().writeValueAsString(line) + "\n");
        writer.flush();
        Thread.sleep(INTERVAL);
      }
    }
  }

  public static MonitorFile read(Path file) throws IOException {
    List<byte[]> lines =
        Files.readAllLines(file).stream()
            .map(line -> line.getBytes(StandardCharsets.UTF_8))
            .toList();
    try {
      if (lines.isEmpty()) {
        throw GenlockException.invalidArgument("the file is empty");
      }
      return new MonitorFile(
          JsonCodec.read(lines.getFirst(), Machine.class),
          lines.stream().skip(1).map(line -> JsonCodec.read(line, Machine.Sample.class)).toList());
    } catch (GenlockException error) {
      throw error.withContext(file.toString());
    }
  }

  /** Returns the usage between the samples nearest to two times, or null if they are the same. */
  public @Nullable MachineUsage computeUsage(Instant start, Instant end) {
    return samples.isEmpty() ? null : machine.computeUsage(findNearest(start), findNearest(end));
  }

  private Machine.Sample findNearest(Instant time) {
    return Collections.min(
        samples,
        Comparator.comparingLong(sample -> Math.abs(sample.timeMillis() - time.toEpochMilli())));
  }
}
