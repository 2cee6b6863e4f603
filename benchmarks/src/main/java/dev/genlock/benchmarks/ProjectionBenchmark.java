package dev.genlock.benchmarks;

import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowWriter;
import dev.genlock.harness.workload.KeySampler;
import dev.genlock.harness.workload.Oracle;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadFile;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.store.serving.RowProjection;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableMemory;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures one thread that finds the source rows of a workload's vectors and computes their
 * features, without a network. The arguments are overrides of {@code dense.yaml}.
 */
public final class ProjectionBenchmark {
  /** The later stages include the first. */
  private enum Stage {
    FIND,
    /** Copies whole rows, as a table of precomputed features would. */
    COPY,
    PROJECT
  }

  private static final long EVENT_TIME_MICROS = 1_800_000_000_000_000L;
  private static final int LOOKUP_COUNT = 1 << 22;
  private static final int ROUND_COUNT = 300;
  private static final int LOOKUPS_PER_ROUND = 1 << 15;

  private final Workload workload;
  private final TableMemory memory = new TableMemory();
  private final TableDirectory tables = new TableDirectory();
  private final ViewProjector[] projectors;
  private final int[] viewIndexes = new int[LOOKUP_COUNT];
  private final byte[] keys = new byte[LOOKUP_COUNT * Long.BYTES];
  private final LookupBatch lookups = new LookupBatch();
  private final RowProjection projection = new RowProjection(lookups);
  private final byte[] sourceRow = new byte[1 << 20];
  private final byte[] output = new byte[1 << 20];
  private long rowCount;

  private ProjectionBenchmark(Workload workload) {
    this.workload = workload;
    projectors = new ViewProjector[workload.getViews().size()];
  }

  public static void main(String[] arguments) {
    new ProjectionBenchmark(new Workload(WorkloadFile.readBundled("dense.yaml", arguments)))
        .runStages();
  }

  private void runStages() {
    workload.getViews().forEach(this::loadView);
    System.out.printf(
        "%d rows of %.1f bytes%n", rowCount, memory.getUsedBytes() / (double) rowCount);
    sampleLookups();
    long[][] nanos = new long[Stage.values().length][ROUND_COUNT];
    long[] byteCounts = new long[nanos.length];
    int first = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Stage stage : Stage.values()) {
        long startNanos = getCpuNanos();
        for (int i = 0; i < LOOKUPS_PER_ROUND; i += LookupBatch.WINDOW_SIZE) {
          byteCounts[stage.ordinal()] += readWindow(first, stage);
          first = (first + LookupBatch.WINDOW_SIZE) % LOOKUP_COUNT;
        }
        nanos[stage.ordinal()][round] = getCpuNanos() - startNanos;
      }
    }
    for (Stage stage : Stage.values()) {
      long[] sorted = Arrays.stream(nanos[stage.ordinal()]).sorted().toArray();
      System.out.printf(
          "%-7s CPU ns per lookup: least %d, median %d; %d bytes%n",
          stage,
          sorted[0] / LOOKUPS_PER_ROUND,
          sorted[ROUND_COUNT / 2] / LOOKUPS_PER_ROUND,
          byteCounts[stage.ordinal()] / ROUND_COUNT / LOOKUPS_PER_ROUND);
    }
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void loadView(WorkloadView view) {
    ViewTransform transform = ViewTransform.compile(view.createViewDefinition(1));
    BitSet features = new BitSet();
    features.set(0, view.getServedFeatureCount());
    projectors[view.getIndex()] = transform.createProjector(features);
    List<StoredColumn> columns = transform.getStoredColumns();
    List<TransformEvaluator> evaluators =
        columns.stream().map(StoredColumn::createEvaluator).toList();
    RowWriter row = new RowWriter(transform.getSourceLayout());
    DerivedColumnWriter record = new DerivedColumnWriter();
    RowTable table = memory.createTable(view.getIndex());
    for (long key = 0; key < view.getEntity().spec().keyCount(); key++) {
      if (Oracle.isCovered(view, key)) {
        int length = Oracle.writeRow(row, view, Oracle.SOURCE, key, EVENT_TIME_MICROS);
        record.begin(row.getBuffer(), 0, length);
        for (int i = 0; i < columns.size(); i++) {
          evaluators.get(i).apply(row.getBuffer(), 0, length);
          record.addColumn(
              columns.get(i).getId(), columns.get(i).getLayout(), evaluators.get(i).getOutput(), 0);
        }
        length = record.finish();
        LittleEndian.putLong(keys, 0, key);
        table.put(KeyHash.computeInt64(key), keys, 0, Long.BYTES, record.getBuffer(), 0, length);
        rowCount++;
      }
    }
    memory.reclaim();
    tables.publish(view.getIndex(), table, 1, 1);
  }

  private void sampleLookups() {
    SplittableRandom random = new SplittableRandom(1);
    KeySampler sampler = new KeySampler(workload, random);
    for (int index = 0; index < LOOKUP_COUNT; ) {
      long[] keysByEntity =
          workload.getEntities().stream()
              .mapToLong(entity -> sampler.sampleReadKey(entity, EVENT_TIME_MICROS))
              .toArray();
      int deploymentIndex = workload.getDeploymentTraffic().sampleIndex(random);
      for (WorkloadView view : workload.getDeployments().get(deploymentIndex).views()) {
        if (index < LOOKUP_COUNT) {
          LittleEndian.putLong(keys, index * Long.BYTES, keysByEntity[view.getEntityIndex()]);
          viewIndexes[index++] = view.getIndex();
        }
      }
    }
  }

  /** Returns the bytes that the last stage wrote. */
  private int readWindow(int first, Stage lastStage) {
    for (int i = 0; i < LookupBatch.WINDOW_SIZE; i++) {
      long hash = KeyHash.compute(keys, (first + i) * Long.BYTES, Long.BYTES);
      lookups.setLookup(i, tables, viewIndexes[first + i], 1, hash);
    }
    lookups.findRecords(0, LookupBatch.WINDOW_SIZE);
    int byteCount = 0;
    for (int i = 0; i < LookupBatch.WINDOW_SIZE && lastStage != Stage.FIND; i++) {
      int keyOffset = (first + i) * Long.BYTES;
      int length =
          lastStage == Stage.COPY
              ? lookups.findRow(i, keys, keyOffset, Long.BYTES)
              : projection.loadRow(i, keys, keyOffset, Long.BYTES);
      if (length >= 0 && lastStage == Stage.COPY) {
        lookups.copyRange(i, 0, length, sourceRow);
      } else if (length >= 0) {
        ViewProjector projector = projectors[viewIndexes[first + i]];
        length = projection.projectRow(i, length, projector, output, byteCount);
        if (length < 0) {
          throw new IllegalStateException("project returned " + length);
        }
      }
      byteCount += Math.max(0, length);
    }
    return byteCount;
  }
}
