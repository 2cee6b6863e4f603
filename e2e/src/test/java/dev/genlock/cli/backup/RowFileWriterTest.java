package dev.genlock.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowFileWriterTest {
  @TempDir Path directory;

  @Test
  void repeatedBlocksReplaceThoseOfTheAbandonedAttempt() throws IOException {
    try (RowFileWriter restarted = new RowFileWriter(directory.resolve("restarted"));
        RowFileWriter plain = new RowFileWriter(directory.resolve("plain"))) {
      restarted.putBlock(createBlock(1), 0);
      restarted.putBlock(createBlock(2), 1);
      restarted.putBlock(createBlock(3), 2);
      restarted.putBlock(new byte[0], 1);
      restarted.putBlock(createBlock(3), 1);
      plain.addBlock(createBlock(1));
      plain.addBlock(createBlock(3));

      assertThat(restarted.getRowCount()).isEqualTo(2);
      assertThat(restarted.writeEnd()).isEqualTo(plain.writeEnd());
    }
    assertThat(directory.resolve("restarted")).hasSameBinaryContentAs(directory.resolve("plain"));
  }

  private static byte[] createBlock(int key) {
    RowBlockWriter block = new RowBlockWriter();
    block.append(1, new byte[] {(byte) key}, 0, 1, new byte[32], 0, 32);
    return block.toByteArray();
  }
}
