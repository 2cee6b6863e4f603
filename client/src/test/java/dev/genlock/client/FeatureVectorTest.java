package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeatureVectorTest extends ClientFixture {
  private FeatureReader openOwnReader(String[] generations, String... references) {
    Manifest own = cluster.createManifest(references);
    cluster.admit("other", own, generations);
    return awaitResult(connect().openReaderAsync("other", own));
  }

  @Test
  void returnsEveryTypeExactly() {
    List<ValueType> types =
        List.of(
            ValueType.STRING,
            ValueType.BOOL,
            ValueType.INT32,
            ValueType.INT64,
            ValueType.FLOAT32,
            ValueType.FLOAT64,
            ValueType.TIMESTAMP,
            ValueType.BYTES,
            ValueType.LIST_FLOAT32);
    List<Object> values =
        List.of(
            "é",
            true,
            -3,
            Long.MAX_VALUE - 1,
            1.5f,
            0.1,
            Instant.ofEpochSecond(9),
            new byte[] {4},
            List.of(1f, 2f));
    FeatureDefinition[] features = new FeatureDefinition[types.size()];
    Arrays.setAll(features, i -> FeatureDefinition.of("f" + i, types.get(i), "amount"));
    cluster.addView(1, createView("typed", ORDERS, features));
    cluster.putRow(
        "typed@1",
        7L,
        0,
        row -> IntStream.range(0, 9).forEach(i -> row.setValue(i, values.get(i))));

    FeatureVector vector = readVector(openOwnReader(new String[] {"typed@1"}, "typed@1:*"));

    assertThat(vector.getString(0)).isEqualTo("é");
    assertThat(vector.getBoolean(1)).isTrue();
    assertThat(vector.getLong(2)).isEqualTo(-3);
    assertThat(vector.getLong(3)).isEqualTo(Long.MAX_VALUE - 1);
    assertThat(vector.getFloat(4)).isEqualTo(1.5f);
    assertThat(vector.getDouble(5)).isEqualTo(0.1);
    assertThat(vector.getLong(6)).isEqualTo(9_000_000);
    assertThat(vector.getBytes(7)).containsExactly(4);
    assertThat(vector.getFloats(8)).containsExactly(1f, 2f);
    assertThatThrownBy(() -> vector.getLong(5)).hasMessageContaining("typed:f5 has type float64");
    double[] numbers = new double[9];
    boolean[] valid = new boolean[9];
    vector.copyTo(numbers, valid);
    double nan = Double.NaN;
    assertThat(Arrays.stream(numbers).boxed())
        .containsExactly(nan, 1.0, -3.0, 0x1p63, 1.5, 0.1, nan, nan, nan);
    assertThat(valid).containsExactly(false, true, true, true, true, true, false, false, false);
  }

  @Test
  void neverTurnsAMissingValueIntoZero() {
    cluster.putRow("prep@1", 1L, 0, row -> row.setNull(0));
    cluster.putRow("prep@1", 2L, 0, row -> row.setError(0));
    cluster.putRow("prep@1", 3L, MAX_STALENESS_MILLIS + 1, row -> row.setDouble(0, 9));
    cluster.putRow("prep@1", 4L, 0, row -> row.writeTombstone(loop.getTrueTimeMicros(), 0));
    FeatureReader reader = openReader().select(List.of("prep:minutes"));

    FeatureBatch batch =
        awaitResult(
            reader.getVectorsAsync(
                reader.createKeyBatch(6).setLongs(0, new long[] {1, 2, 3, 4, 5, 7})));

    assertThat(IntStream.range(0, 6).mapToObj(i -> batch.getVector(i).getStatus(0)))
        .containsExactly(
            FeatureStatus.NULL,
            FeatureStatus.TRANSFORM_ERROR,
            FeatureStatus.STALE,
            FeatureStatus.NOT_FOUND,
            FeatureStatus.NOT_FOUND,
            FeatureStatus.PRESENT);
    for (int i = 0; i < 5; i++) {
      FeatureVector vector = batch.getVector(i);
      assertThat(vector.getValue(0)).isNull();
      assertThatThrownBy(() -> vector.getDouble(0))
          .hasMessageContaining("prep:minutes has no value");
    }
    float[] values = new float[6];
    boolean[] valid = {true, true, true, true, true, false};
    batch.copyTo(values, valid);
    assertThat(Arrays.toString(values)).isEqualTo("[NaN, NaN, NaN, NaN, NaN, 1.0]");
    assertThat(valid).containsExactly(false, false, false, false, false, true);
    assertThat(batch.getVector(2).getEventTimeMicros(0))
        .isEqualTo(VirtualLoop.START_MICROS - (MAX_STALENESS_MILLIS + 1) * 1000);
    assertThat(batch.getVector(3).getEventTimeMicros(0)).isEqualTo(FeatureVector.NO_EVENT_TIME);
  }

  @Test
  void copiedColumnsEqualTheVectors() {
    cluster.addView(
        1,
        createView(
            "typed",
            ORDERS,
            FeatureDefinition.of("flag", ValueType.BOOL, "amount"),
            FeatureDefinition.of("small", ValueType.INT32, "amount"),
            FeatureDefinition.of("large", ValueType.INT64, "amount")));
    int vectorCount = 300;
    Random random = new Random(1);
    for (long key = 0; key < vectorCount - 30; key++) {
      List<Object> values = List.of(random.nextBoolean(), random.nextInt(), random.nextLong());
      long ageMillis = random.nextInt(10) == 0 ? MAX_STALENESS_MILLIS + 1 : 0;
      cluster.putRow(
          "typed@1",
          key,
          ageMillis,
          row -> {
            for (int column = 0; column < values.size(); column++) {
              switch (random.nextInt(12)) {
                case 0 -> row.setNull(column);
                case 1 -> row.setError(column);
                default -> row.setValue(column, values.get(column));
              }
            }
          });
    }
    FeatureReader reader = openOwnReader(new String[] {"typed@1"}, "typed@1:*");
    long[] keys = random.longs(vectorCount, 0, vectorCount).toArray();
    FeatureBatch batch =
        awaitResult(reader.getVectorsAsync(reader.createKeyBatch(vectorCount).setLongs(0, keys)));

    byte[] statuses = new byte[3 * vectorCount];
    byte[] data = new byte[13 * vectorCount];
    int[] offsets = {0, vectorCount, 5 * vectorCount};
    batch.copyColumns(statuses, new byte[][] {data, data, data}, offsets);

    ByteBuffer expectedData = ByteBuffer.allocate(data.length).order(ByteOrder.LITTLE_ENDIAN);
    Set<FeatureStatus> seenStatuses = EnumSet.noneOf(FeatureStatus.class);
    for (int index = 0; index < vectorCount; index++) {
      FeatureVector vector = batch.getVector(index);
      for (int feature = 0; feature < 3; feature++) {
        seenStatuses.add(vector.getStatus(feature));
        assertThat((int) statuses[feature * vectorCount + index])
            .isEqualTo(vector.getStatus(feature).ordinal());
        Object value = vector.getValue(feature);
        if (value instanceof Boolean flag) {
          expectedData.put(index, (byte) (flag ? 1 : 0));
        } else if (value instanceof Integer number) {
          expectedData.putInt(offsets[1] + index * Integer.BYTES, number);
        } else if (value instanceof Long number) {
          expectedData.putLong(offsets[2] + index * Long.BYTES, number);
        }
      }
    }
    assertThat(data).isEqualTo(expectedData.array());
    assertThat(seenStatuses).hasSize(5);
  }

  @Test
  void readsEachDistinctKeyOnceAndKeepsTheOrderOfALargeBatch() {
    LongStream.range(0, 5000)
        .forEach(k -> cluster.putRow("prep@1", k, 0, r -> r.setDouble(0, (double) k)));
    FeatureReader reader = openReader();
    KeyBatch keys = reader.createKeyBatch(10_000);
    for (int i = 0; i < 10_000; i++) {
      keys.setLong(i, 0, i * 7L % 5000).setString(i, 1, i % 2 == 0 ? "north" : "south");
    }

    FeatureBatch batch = awaitResult(reader.getVectorsAsync(keys));

    for (int i = 0; i < 10_000; i++) {
      assertThat(batch.getVector(i).getDouble(0)).isEqualTo(i * 7 % 5000);
      assertThat(batch.getVector(i).getValue(2)).isEqualTo(i % 2 == 0 ? 50.0 : null);
    }
    assertThat(getNode("c").keyCount).isEqualTo(5002);
  }

  @Test
  void readsOneViewUnderTwoAliases() {
    cluster.putRow("zone@1", "south", 0, row -> row.setDouble(0, 60));
    FeatureReader reader =
        openOwnReader(
            new String[] {"zone@1", "zone@1"}, "pickup=zone@1:amount", "dropoff=zone@1:amount");

    FeatureVector vector =
        awaitResult(
            reader.getVectorAsync(Map.of("pickup_zone_id", "south", "dropoff_zone_id", "north")));

    assertThat(vector).hasToString("{pickup=zone:amount=60.0, dropoff=zone:amount=50.0}");
  }

  @Test
  void acceptsExactKeysAndRefusesOthers() {
    FeatureReader reader = openReader().select(List.of("prep:*"));
    for (Object key : List.of(7, 7L, "7", 7.0)) {
      assertThat(awaitResult(reader.getVectorAsync(Map.of("restaurant_id", key))).getDouble(0))
          .isEqualTo(1);
    }
    ErrorCode invalid = ErrorCode.INVALID_ARGUMENT;
    assertThat(awaitFailure(reader.getVectorAsync(Map.of("restaurant_id", 1.9)), invalid))
        .hasMessageContainingAll("restaurant_id", "1.9");
    assertThat(awaitFailure(reader.getVectorsAsync(List.of(KEYS, Map.of("id", 7))), invalid))
        .hasMessageContainingAll("entities[1]", "restaurant_id");
    assertThat(awaitFailure(reader.getVectorsAsync(reader.createKeyBatch(1)), invalid))
        .hasMessage("key restaurant_id of vector 0 is not set");
  }

  @Test
  void returnsAnEmptyBatchForNoKeys() {
    assertThat(awaitResult(openReader().getVectorsAsync(List.of())).getVectorCount()).isZero();
  }

  @Test
  void readsAGenerationWithoutAManifest() {
    FeatureVector vector = readVector(awaitResult(connect().openViewReaderAsync("prep", 3)));

    assertThat(vector).hasToString("{prep:minutes=3.0, prep:label=NULL}");
    assertThat(vector.getGeneration(0)).isEqualTo(3);
  }
}
