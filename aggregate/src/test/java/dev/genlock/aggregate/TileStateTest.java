package dev.genlock.aggregate;

import static dev.genlock.core.definition.ValueType.INT64;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.AggregateFunction;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TileStateTest {
  @ParameterizedTest
  @CsvSource({
    "VARIANCE, 02020400 04 0400 440000",
    "MIN, 02020400 04 04 02",
    "LAST, 02020400 02 829c9c39 0400 0a00",
    "TOP_K, 02020400 04 050002 0a0002"
  })
  void keepsItsStoredFormat(AggregateFunction function, String hex) {
    assertThat(HexFormat.of().formatHex(createTile(function).encode()))
        .isEqualTo(hex.replace(" ", ""));
  }

  @ParameterizedTest
  @EnumSource
  void refusesTruncatedBytes(AggregateFunction function) {
    TileState tile = createTile(function);
    byte[] bytes = tile.encode();
    for (int length = 0; length < bytes.length; length++) {
      ByteBuffer truncated = ByteBuffer.wrap(bytes, 0, length);
      assertThatThrownBy(() -> tile.decode(truncated)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void refusesOtherVersionsTilesAndAccumulators() {
    TileState tile = createTile(AggregateFunction.SUM);
    assertThatThrownBy(() -> tile.decode(ByteBuffer.wrap(new byte[] {4})))
        .hasMessage("the tile has the format version 2; expected 1");
    assertThatThrownBy(() -> tile.add(new Event().setIdentity(0, 1).setLong(1)))
        .hasMessage("the argument lies in tile 0; expected tile 1");
    assertThatThrownBy(() -> tile.merge(createTile(AggregateFunction.MEAN)))
        .hasMessageContaining("another accumulator");
  }

  private static TileState createTile(AggregateFunction function) {
    TileState tile =
        new TileState(TestFeature.of(function, INT64).createAggregate().accumulator(), 1);
    tile.add(new Event().setIdentity(60_000_000, 1).setLong(-3));
    tile.add(new Event().setIdentity(60_000_001, 2).setLong(5));
    return tile;
  }
}
