package dev.genlock.history.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadSamplerTest {
  @Test
  void shortRowsCountByTheirNumber() {
    LoggedRead.Row row =
        new LoggedRead.Row(KeyCodec.encodeInt64(7), FeatureStatus.NOT_FOUND, new byte[0]);
    List<LoggedRead.Vector> vectors =
        Collections.nCopies(100, new LoggedRead.Vector(List.of(row), List.of()));
    ReadSampler sampler = new ReadSampler(2 << 20);

    for (int timeMicros = 0; timeMicros < 128; timeMicros++) {
      LoggedRead read =
          new LoggedRead(
              null,
              timeMicros,
              0,
              1,
              List.of(new LoggedRead.View(0, 1, 0, "x")),
              List.of(),
              vectors);
      sampler.addBlock(
          new StoredRead(new StoredRead.Header("manifest", List.of()), read).toBlock());
    }

    assertThat(sampler.getStride()).isEqualTo(8);
    assertThat(sampler.listBlocks()).hasSize(16).allMatch(block -> block.timeMicros() % 8 == 0);
  }
}
