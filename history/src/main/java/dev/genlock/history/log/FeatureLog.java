package dev.genlock.history.log;

import static dev.genlock.core.error.GenlockException.formatValue;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.history.file.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the logged reads of one deployment, as of one index. Not thread-safe. */
public final class FeatureLog {
  /** A client sends a read within this time, unless it is overloaded. */
  public static final long DELIVERY_MICROS = 300_000;

  /** How long before its last read the other reads of a request are looked for. */
  private static final long REQUEST_DURATION_MICROS = 600_000_000;

  /** A sample reads at most about this much. */
  private static final long MAX_SAMPLED_FILE_BYTES = 256 << 20;

  private final HistoryDirectory directory;
  private final HistoryIndex index;
  private final String table;
  private final Map<Integer, List<byte[]>> manifestsByTag = new HashMap<>();
  private final Map<String, ReadResolver> resolvers = new HashMap<>();

  /**
   * {@code fraction} is the share of the period's reads that {@code reads} holds, in order of time.
   */
  public record Sample(List<ServedRead> reads, double fraction) {}

  public FeatureLog(HistoryDirectory directory, HistoryIndex index, String deployment)
      throws IOException {
    this.directory = directory;
    this.index = index;
    table = Tables.getLogTable(deployment);
    if (index.listFiles(table).isEmpty()) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "no read of deployment %s is logged; start that with 'genlock deployment log DEPLOYMENT --sample FRACTION'"
              .formatted(formatValue(deployment)));
    }
    directory.readBlocks(
        index,
        Tables.MANIFESTS,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        block ->
            manifestsByTag.computeIfAbsent(block.tag(), _ -> new ArrayList<>()).add(block.bytes()));
  }

  /** Returns the manifest of the last logged read. */
  public Manifest readNewestManifest() throws IOException {
    for (TableFile file : index.listFiles(table).reversed()) {
      List<Block> blocks = new ArrayList<>();
      directory.readBlocks(table, file, blocks::add);
      if (!blocks.isEmpty()) {
        return resolveBlock(blocks.getLast()).manifest();
      }
    }
    throw new GenlockException(ErrorCode.NOT_FOUND, "every read in " + table + " has been erased");
  }

  /**
   * Returns the reads of a request in order of time. It searches from the newest file backwards.
   */
  public List<ServedRead> findRequest(String requestId) throws IOException {
    List<ServedRead> reads = new ArrayList<>();
    for (TableFile file : index.listFiles(table).reversed()) {
      if (reads.isEmpty()
          || file.maxMicros() >= reads.getFirst().read().timeMicros() - REQUEST_DURATION_MICROS) {
        directory.readBlocks(table, file, selectRequests(Set.of(requestId), reads::add));
      }
    }
    reads.sort(Comparator.comparingLong(served -> served.read().timeMicros()));
    return reads;
  }

  /** Passes on every read that has one of {@code requestIds}. */
  public void readRequests(Set<String> requestIds, Consumer<ServedRead> consumer)
      throws IOException {
    directory.readBlocks(
        index, table, Long.MIN_VALUE, Long.MAX_VALUE, selectRequests(requestIds, consumer));
  }

  private Consumer<Block> selectRequests(Set<String> requestIds, Consumer<ServedRead> consumer) {
    int[] tags = requestIds.stream().mapToInt(String::hashCode).sorted().toArray();
    return block -> {
      ServedRead served = Arrays.binarySearch(tags, block.tag()) < 0 ? null : resolveBlock(block);
      if (served != null
          && served.read().requestId() != null
          && requestIds.contains(served.read().requestId())) {
        consumer.accept(served);
      }
    };
  }

  /**
   * Returns the reads of a period, or evenly spaced ones that take about {@code maxHeapBytes} once
   * they are decoded and checked.
   */
  public Sample readSample(long minMicros, long maxMicros, long maxHeapBytes) throws IOException {
    List<TableFile> files =
        index.listFiles(table).stream()
            .filter(file -> file.maxMicros() >= minMicros && file.minMicros() <= maxMicros)
            .toList();
    int fileStride =
        (int) (files.stream().mapToLong(TableFile::byteCount).sum() / MAX_SAMPLED_FILE_BYTES + 1);
    ReadSampler sampler = new ReadSampler(maxHeapBytes);
    for (int fileIndex = files.size() - 1; fileIndex >= 0; fileIndex -= fileStride) {
      directory.readBlocks(
          table,
          files.get(fileIndex),
          block -> {
            if (block.timeMicros() >= minMicros && block.timeMicros() <= maxMicros) {
              sampler.addBlock(block);
            }
          });
    }
    return new Sample(
        sampler.listBlocks().stream()
            .sorted(Comparator.comparingLong(Block::timeMicros))
            .map(this::resolveBlock)
            .toList(),
        1.0 / fileStride / sampler.getStride());
  }

  private ServedRead resolveBlock(Block block) {
    StoredRead stored = StoredRead.fromBlock(block);
    return resolvers
        .computeIfAbsent(
            stored.header().manifestId(),
            id ->
                new ReadResolver(
                    manifestsByTag.getOrDefault(id.hashCode(), List.of()).stream()
                        .map(Manifest::fromJson)
                        .filter(manifest -> manifest.id().equals(id))
                        .findFirst()
                        .orElseThrow(
                            () ->
                                new GenlockException(
                                    ErrorCode.NOT_FOUND,
                                    "manifest %s is missing from %s/tables/%s; restore that directory from a copy"
                                        .formatted(id, directory, Tables.MANIFESTS)))))
        .resolveRead(stored.read());
  }
}
