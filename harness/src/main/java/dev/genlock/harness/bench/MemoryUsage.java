package dev.genlock.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * The memory of all processes that hold rows, after the last run.
 *
 * @param tableBytes the memory of rows and indexes as the system reports it, with all copies
 * @param residentBytes 0 where it cannot be read
 */
public record MemoryUsage(long tableBytes, long residentBytes) {
  static long sumResidentBytes(List<ProcessHandle> processes) {
    return processes.stream().mapToLong(MemoryUsage::readResidentBytes).sum();
  }

  String format() {
    return String.format(
        Locale.ROOT, "%.2f GB of tables, %.2f GB resident", tableBytes / 1e9, residentBytes / 1e9);
  }

  private static long readResidentBytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
