package dev.genlock.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.manifest.Manifest;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberDecoderTest {
  private static final int ROW_OFFSET = 3;
  private static final int OUTPUT_OFFSET = 5;

  /** {@code number} is null if a decoder must report the value as invalid. */
  private record Sample(ValueType type, Object value, Double number) {}

  private static final List<Sample> SAMPLES =
      List.of(
          new Sample(ValueType.FLOAT32, -1.5f, -1.5),
          new Sample(ValueType.FLOAT32, -0.0f, -0.0),
          new Sample(ValueType.FLOAT32, Float.MIN_VALUE, (double) Float.MIN_VALUE),
          new Sample(ValueType.FLOAT32, Float.NaN, Double.NaN),
          new Sample(ValueType.FLOAT64, -0.0, -0.0),
          new Sample(ValueType.FLOAT64, Double.MAX_VALUE, Double.MAX_VALUE),
          new Sample(ValueType.FLOAT64, Double.NaN, Double.NaN),
          new Sample(ValueType.INT64, Long.MIN_VALUE, -0x1p63),
          new Sample(ValueType.INT64, 1L << 40, 0x1p40),
          new Sample(ValueType.INT32, -7, -7.0),
          new Sample(ValueType.INT32, Integer.MAX_VALUE, 0x1p31 - 1),
          new Sample(ValueType.BOOL, true, 1.0),
          new Sample(ValueType.BOOL, false, 0.0),
          new Sample(ValueType.TIMESTAMP, Instant.ofEpochSecond(1), null),
          new Sample(ValueType.STRING, "text", null),
          new Sample(ValueType.LIST_FLOAT32, List.of(1f), null));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9, 70, Names.MAX_FIELD_COUNT})
  void selectedColumnsOfEveryTypeAreDecodedInAnyOrder(int columnCount) {
    SplittableRandom random = new SplittableRandom(columnCount);
    for (int round = 0; round < 1 + 200 / columnCount; round++) {
      checkRandomRow(columnCount, random);
    }
  }

  private static void checkRandomRow(int columnCount, SplittableRandom random) {
    List<Sample> samples =
        random.ints(columnCount, 0, SAMPLES.size()).mapToObj(SAMPLES::get).toList();
    RowLayout layout =
        RowLayout.ofColumns(
            IntStream.range(0, columnCount)
                .mapToObj(column -> ColumnDefinition.of("c" + column, samples.get(column).type))
                .toList());
    RowWriter writer = new RowWriter(layout);
    writer.begin(-1, -1);
    Double[] numbers = new Double[columnCount];
    for (int column = 0; column < columnCount; column++) {
      switch (random.nextInt(5)) {
        case 0 -> writer.setNull(column);
        case 1 -> writer.setError(column);
        default -> {
          writer.setValue(column, samples.get(column).value);
          numbers[column] = samples.get(column).number;
        }
      }
    }
    int length = writer.finish();
    byte[] row = new byte[ROW_OFFSET + length];
    System.arraycopy(writer.getBuffer(), 0, row, ROW_OFFSET, length);
    int featureCount = Manifest.MAX_FEATURE_COUNT / Names.MAX_FIELD_COUNT * columnCount;
    int[] columns = random.ints(featureCount, 0, columnCount).toArray();
    NumberDecoder decoder =
        new NumberDecoder(layout, columns, IntStream.range(0, featureCount).toArray());

    double[] expectedDoubles = new double[OUTPUT_OFFSET + featureCount];
    float[] expectedFloats = new float[expectedDoubles.length];
    boolean[] expectedValid = new boolean[expectedDoubles.length];
    for (int feature = 0; feature < featureCount; feature++) {
      Double number = numbers[columns[feature]];
      int index = OUTPUT_OFFSET + feature;
      expectedDoubles[index] = number == null ? Double.NaN : number;
      expectedFloats[index] = (float) expectedDoubles[index];
      expectedValid[index] = number != null;
      if (number != null) {
        assertThat((Object) decoder.getNumber(row, ROW_OFFSET, columns[feature])).isEqualTo(number);
      }
    }
    double[] doubles = new double[expectedDoubles.length];
    float[] floats = new float[doubles.length];
    boolean[] valid = new boolean[doubles.length];
    decoder.copyNumbers(row, ROW_OFFSET, doubles, null, valid, OUTPUT_OFFSET);
    decoder.copyNumbers(row, ROW_OFFSET, null, floats, valid, OUTPUT_OFFSET);
    assertThat(doubles).isEqualTo(expectedDoubles);
    assertThat(floats).isEqualTo(expectedFloats);
    assertThat(valid).isEqualTo(expectedValid);

    decoder.clearNumbers(doubles, null, valid, OUTPUT_OFFSET);
    Arrays.fill(expectedDoubles, OUTPUT_OFFSET, doubles.length, Double.NaN);
    assertThat(doubles).isEqualTo(expectedDoubles);
    assertThat(valid).containsOnly(false);
  }
}
