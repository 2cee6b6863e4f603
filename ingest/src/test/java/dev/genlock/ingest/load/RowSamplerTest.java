package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowSamplerTest {
  private static byte[] sampleKeys(LongStream keys, int rowBytes) {
    RowSampler sampler = new RowSampler();
    keys.forEach(
        id -> {
          byte[] key = KeyCodec.encodeInt64(id);
          RowBlockWriter block = new RowBlockWriter();
          block.append(1, key, 0, key.length, new byte[rowBytes], 0, rowBytes);
          RowBlockReader row = block.createReader();
          row.next();
          sampler.addRow(KeyHash.compute(key, 0, key.length), row);
        });
    return sampler.toBlock();
  }

  @Test
  void sampleDependsOnNeitherOrderNorRepetition() {
    byte[] sample = sampleKeys(LongStream.range(0, 5000), 30);

    assertThat(sample)
        .hasSize(256 * (RowBlockWriter.ENTRY_HEADER_SIZE + KeyCodec.encodeInt64(0).length + 30));
    assertThat(sampleKeys(LongStream.range(0, 10_000).map(index -> 4999 - index % 5000), 30))
        .isEqualTo(sample);
  }

  @Test
  void largeRowsGiveASmallerSample() {
    assertThat(sampleKeys(LongStream.range(0, 20), 1 << 20)).hasSizeBetween(1 << 20, 2 << 20);
  }
}
