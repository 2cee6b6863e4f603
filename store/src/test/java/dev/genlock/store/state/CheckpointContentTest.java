package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointContentTest {
  /** Each replica keeps the content of its durable checkpoint until the next checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 8_000_000})
  void contentRetainsNoBufferOfWrittenRows(int rowBytes) {
    CheckpointContent content = new CheckpointContent();
    content.rows.append(1, new byte[1], 0, 1, new byte[rowBytes], 0, rowBytes);

    assertThat(content.takeChunks().stream().map(chunk -> chunk.length))
        .containsExactly(RowBlockWriter.ENTRY_HEADER_SIZE + 1 + rowBytes);

    int retainedBytes = content.rows.getBuffer().length;
    assertThat(retainedBytes).isZero();
    assertThat(content.takeChunks()).isEmpty();
  }
}
