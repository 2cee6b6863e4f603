package dev.genlock.history.log;

import dev.genlock.history.file.Block;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps every {@code stride}th logged read, and doubles the stride whenever they exceed a budget.
 */
final class ReadSampler {
  /**
   * The objects of a decoded row and of its skew check. Its encoding can be as short as 12 bytes.
   */
  private static final int HEAP_BYTES_PER_ROW = 1024;

  /**
   * A value is in the block, in the decoded read, and in the recorded rows that it is checked
   * against.
   */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  private record Entry(Block block, long heapBytes) {}

  private final long maxHeapBytes;
  private List<Entry> entries = new ArrayList<>();
  private long heapBytes;
  private long blockCount;
  private long stride = 1;

  ReadSampler(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  void addBlock(Block block) {
    if (blockCount++ % stride == 0) {
      entries.add(new Entry(block, estimateHeapBytes(block)));
      heapBytes += entries.getLast().heapBytes;
    }
    while (heapBytes > maxHeapBytes && entries.size() > 1) {
      entries =
          IntStream.range(0, entries.size())
              .filter(index -> index % 2 == 0)
              .mapToObj(entries::get)
              .collect(Collectors.toCollection(ArrayList::new));
      heapBytes = entries.stream().mapToLong(Entry::heapBytes).sum();
      stride *= 2;
    }
  }

  List<Block> listBlocks() {
    return entries.stream().map(Entry::block).toList();
  }

  long getStride() {
    return stride;
  }

  private static long estimateHeapBytes(Block block) {
    LoggedRead read = StoredRead.fromBlock(block).read();
    return (long) HEAP_BYTES_PER_ROW * read.vectors().size() * read.views().size()
        + (long) HEAP_BYTES_PER_ENCODED_BYTE * block.bytes().length;
  }
}
