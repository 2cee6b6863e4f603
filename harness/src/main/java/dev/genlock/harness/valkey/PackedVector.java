package dev.genlock.harness.valkey;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.NumberDecoder;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.harness.workload.ServedVector;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A vector of rows in Genlock's row format, decoded with the same code as in the Java client. */
public final class PackedVector implements ServedVector {
  /** The generation of all rows, since the peer has no rollouts. */
  public static final int GENERATION = 1;

  private final Layout layout;
  private final byte[][] rows;

  /** Where each feature of one deployment is found. Immutable. */
  public static final class Layout {
    private final RowLayout[] rowLayouts;
    final NumberDecoder[] decoders;
    private final int[] viewIndexes;
    final int[] columns;

    public Layout(WorkloadDeployment deployment, Function<WorkloadView, RowLayout> getRowLayout) {
      List<WorkloadView> views = deployment.views();
      rowLayouts = views.stream().map(getRowLayout).toArray(RowLayout[]::new);
      decoders = new NumberDecoder[views.size()];
      viewIndexes = new int[views.stream().mapToInt(WorkloadView::getServedFeatureCount).sum()];
      columns = new int[viewIndexes.length];
      for (int viewIndex = 0, first = 0; viewIndex < views.size(); viewIndex++) {
        int count = views.get(viewIndex).getServedFeatureCount();
        int[] viewColumns = IntStream.range(0, count).toArray();
        int[] outputIndexes = IntStream.range(first, first + count).toArray();
        decoders[viewIndex] = new NumberDecoder(rowLayouts[viewIndex], viewColumns, outputIndexes);
        Arrays.fill(viewIndexes, first, first + count, viewIndex);
        System.arraycopy(viewColumns, 0, columns, first, count);
        first += count;
      }
    }
  }

  /** {@code rows} holds the row of each of the deployment's views, or null for none. */
  PackedVector(Layout layout, byte[][] rows) {
    this.layout = layout;
    this.rows = rows;
  }

  @Override
  public FeatureStatus getStatus(int featureIndex) {
    byte[] row = findRow(featureIndex);
    return row == null
        ? FeatureStatus.NOT_FOUND
        : getRowLayout(featureIndex).getStatus(row, 0, layout.columns[featureIndex]);
  }

  @Override
  public int getGeneration(int featureIndex) {
    return GENERATION;
  }

  @Override
  public long getEventTimeMicros(int featureIndex) {
    byte[] row = findRow(featureIndex);
    return row == null ? FeatureVector.NO_EVENT_TIME : RowHeader.getEventTimeMicros(row, 0);
  }

  @Override
  public String getString(int featureIndex) {
    byte[] row = Objects.requireNonNull(findRow(featureIndex));
    return getRowLayout(featureIndex).getString(row, 0, layout.columns[featureIndex]);
  }

  @Override
  public float[] getFloats(int featureIndex) {
    byte[] row = Objects.requireNonNull(findRow(featureIndex));
    return getRowLayout(featureIndex).getFloatArray(row, 0, layout.columns[featureIndex]);
  }

  private byte @Nullable [] findRow(int featureIndex) {
    return rows[layout.viewIndexes[featureIndex]];
  }

  private RowLayout getRowLayout(int featureIndex) {
    return layout.rowLayouts[layout.viewIndexes[featureIndex]];
  }
}
