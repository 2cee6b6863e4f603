package dev.genlock.training.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AsOfIndexTest {
  private record Row(int key, long visibleFromMicros, long position, byte[] bytes) {}

  @Property(seed = "7", tries = 200)
  void findsTheGreatestVisibleRowOfEveryLookup(@ForAll long seed) {
    Random random = new Random(seed);
    int[] keys = random.ints(random.nextInt(60), 0, 5).toArray();
    long[] times = random.longs(keys.length, 0, 20).toArray();
    List<Row> history = new ArrayList<>();
    for (int count = random.nextInt(random.nextBoolean() ? 100 : 2000); count > 0; count--) {
      byte[] bytes = new byte[RowHeader.SOURCE_HEADER_SIZE];
      LittleEndian.putLong(bytes, RowHeader.EVENT_TIME_OFFSET, random.nextInt(20));
      LittleEndian.putInt(bytes, RowHeader.TAG_OFFSET, random.nextInt());
      bytes[RowHeader.FLAGS_OFFSET] = RowHeader.SOURCE_FLAG;
      LittleEndian.putLong(bytes, RowHeader.CREATED_TIME_OFFSET, random.nextInt(2));
      history.add(new Row(random.nextInt(6), random.nextInt(22), history.size(), bytes));
    }

    AsOfIndex index =
        new AsOfIndex(
            keys.length, lookup -> KeyCodec.encodeInt64(keys[lookup]), lookup -> times[lookup]);
    IntStream.range(0, 2)
        .parallel()
        .forEach(
            part -> {
              AsOfIndex.OfferBatch batch = index.new OfferBatch(AsOfIndex.Layer.NONE);
              for (Row row : history) {
                if (row.position % 2 == part) {
                  byte[] key = KeyCodec.encodeInt64(row.key);
                  batch.offerRow(
                      key, row.visibleFromMicros, row.position, row.bytes, row.bytes.length);
                }
              }
              batch.flush();
            });
    index.finish(List.of(), _ -> false);

    for (int lookup = 0; lookup < keys.length; lookup++) {
      int key = keys[lookup];
      long time = times[lookup];
      byte[] expected =
          history.stream()
              .filter(row -> row.key == key && row.visibleFromMicros <= time)
              .max(
                  Comparator.<Row>comparingLong(row -> RowHeader.getEventTimeMicros(row.bytes, 0))
                      .thenComparingLong(row -> RowHeader.getCreatedTimeMicros(row.bytes, 0))
                      .thenComparingLong(Row::position))
              .map(Row::bytes)
              .orElse(null);
      assertThat(index.findRow(lookup)).isEqualTo(expected);
    }
  }
}
