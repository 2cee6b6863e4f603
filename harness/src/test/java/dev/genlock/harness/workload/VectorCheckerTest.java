package dev.genlock.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.harness.valkey.PackedBatch;
import dev.genlock.harness.valkey.PackedVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VectorCheckerTest {
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final Workload WORKLOAD =
      new Workload(WorkloadFile.readBundled("small.yaml", "views.null_fraction=0"));
  private static final WorkloadView VIEW =
      WORKLOAD.getViews(WORKLOAD.getEntities().get(2)).getFirst();
  private static final WorkloadDeployment DEPLOYMENT =
      new WorkloadDeployment(0, "model", List.of(VIEW), List.of());
  private static final RowLayout LAYOUT = RowLayout.of(VIEW.createViewDefinition(1));
  private static final long KEY = findKey(true);

  @Test
  void acceptsTheOraclesRowAndATrueMiss() {
    assertThat(check(KEY, encodeRow(1, KEY, NOW_MICROS), NOW_MICROS)).isNull();
    assertThat(check(findKey(false), null, VectorChecker.ANY_VERSION)).isNull();
  }

  @Test
  void rejectsAnotherGenerationsContentUnderTheRightTag() {
    assertThat(check(KEY, encodeRow(2, KEY, NOW_MICROS), 0)).contains("f0 at event time");
  }

  @Test
  void rejectsAnotherKeysRow() {
    assertThat(check(KEY, encodeRow(1, KEY + 1, NOW_MICROS), 0)).contains("expected");
  }

  @Test
  void rejectsAFalseMissAndAFalseHit() {
    assertThat(check(KEY, null, 0)).contains("expected a row");
    long absentKey = findKey(false);
    assertThat(check(absentKey, encodeRow(1, absentKey, NOW_MICROS), 0))
        .contains("expected NOT_FOUND");
  }

  @Test
  void rejectsARowOlderThanAnAcknowledgedWrite() {
    assertThat(check(KEY, encodeRow(1, KEY, NOW_MICROS - 1), NOW_MICROS)).contains("acknowledged");
  }

  @Test
  void rejectsAStaleRowThatIsServedAsPresent() {
    long twoDaysMicros = TimeUnit.DAYS.toMicros(2);
    assertThat(check(KEY, encodeRow(1, KEY, NOW_MICROS - twoDaysMicros), 0))
        .contains("expected STALE");
  }

  @Test
  void rejectsAChangeOfAnyValueByte() {
    assertThat(VIEW.getKind(VIEW.getFeatureCount() - 1)).isEqualTo(ColumnKind.EMBEDDING);
    byte[] row = encodeRow(1, KEY, NOW_MICROS);
    for (int column = 0; column < VIEW.getFeatureCount(); column++) {
      boolean fixedWidth = LAYOUT.getType(column).isFixedWidth();
      byte[] changed = row.clone();
      changed[
              fixedWidth
                  ? LAYOUT.getSlotOffset(column)
                  : LAYOUT.getVariableOffset(row, 0, column)] ^=
          1;
      assertThat(check(KEY, changed, 0)).contains("f" + column + " at event time");
      assertThat(checkBatch(KEY, 0, row, changed)).hasSize(1);
    }
  }

  @Test
  void checksEachVectorThatRepeatsAKey() {
    byte[] row = encodeRow(1, KEY, NOW_MICROS);
    byte[] otherGeneration = encodeRow(2, KEY, NOW_MICROS);
    assertThat(checkBatch(KEY, 0, row, row, row.clone())).isEmpty();
    assertThat(checkBatch(KEY, 0, row, otherGeneration, null, row)).hasSize(2);
    assertThat(checkBatch(KEY, 0, otherGeneration, otherGeneration)).hasSize(2);
  }

  private static long findKey(boolean covered) {
    return LongStream.range(0, 300)
        .filter(key -> Oracle.isCovered(VIEW, key) == covered)
        .findFirst()
        .orElseThrow();
  }

  private static byte[] encodeRow(int generation, long key, long eventTimeMicros) {
    RowWriter writer = new RowWriter(LAYOUT);
    Oracle.writeRow(writer, VIEW, generation, key, eventTimeMicros);
    return writer.toByteArray();
  }

  private static String check(long key, byte[] row, long minVersion) {
    return checkBatch(key, minVersion, new byte[][] {row}).stream().findFirst().orElse(null);
  }

  private static List<String> checkBatch(long key, long minVersion, byte[]... rows) {
    byte[][][] vectors =
        Arrays.stream(rows).map(row -> new byte[][] {row}).toArray(byte[][][]::new);
    List<String> defects = new ArrayList<>();
    new VectorChecker(WORKLOAD)
        .reportDefects(
            new Request(key, minVersion, rows.length),
            new PackedBatch(new PackedVector.Layout(DEPLOYMENT, view -> LAYOUT), vectors),
            NOW_MICROS,
            defects::add);
    return defects;
  }

  private record Request(long key, long minVersion, int vectorCount)
      implements VectorChecker.Request {
    @Override
    public int getVectorCount() {
      return vectorCount;
    }

    @Override
    public WorkloadDeployment getDeployment() {
      return DEPLOYMENT;
    }

    @Override
    public long getKey(int vectorIndex, int entityIndex) {
      return key;
    }

    @Override
    public int getGeneration(int viewIndex) {
      return 1;
    }

    @Override
    public long getMinVersion(int vectorIndex, int viewIndex) {
      return minVersion;
    }

    @Override
    public long getStartMicros() {
      return NOW_MICROS;
    }
  }
}
