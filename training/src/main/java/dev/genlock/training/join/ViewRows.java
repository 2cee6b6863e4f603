package dev.genlock.training.join;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Staleness;
import dev.genlock.history.timeline.KeyTimeline;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewTransform;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the rows of one view of a manifest from source rows, as a store and a client would. */
final class ViewRows {
  private final ViewDefinition view;
  private final ViewTransform transform;
  private final TransformEvaluator evaluator;
  private final long maxStalenessMicros;
  private final RowLayout layout;
  private byte @Nullable [] lastSourceRow;
  private byte[] row = {};

  ViewRows(AcceptedGeneration generation) {
    view = generation.definition();
    transform = ViewTransform.compile(view, generation.hasRelease1Limits());
    layout = RowLayout.of(view);
    evaluator = transform.createEvaluator();
    maxStalenessMicros = Staleness.getMaxStalenessMicros(view);
  }

  /**
   * Returns the status of the row at {@code timeMicros}. If that is PRESENT, see {@link #getRow}.
   *
   * @param sourceRow for an aggregate view, the row that {@link AggregateJoin} has computed
   */
  @SuppressWarnings("ReferenceEquality") // Entity rows that find one source row share its array.
  FeatureStatus computeRow(byte @Nullable [] sourceRow, long timeMicros) {
    if (sourceRow == KeyTimeline.UNKNOWN_ROW) {
      return FeatureStatus.INCOMPLETE;
    }
    if (view.isAggregate()) {
      row = Objects.requireNonNull(sourceRow);
      return Staleness.getRowStatus(row, 0, maxStalenessMicros, timeMicros);
    }
    if (sourceRow == null) {
      return FeatureStatus.NOT_FOUND;
    }
    if (sourceRow != lastSourceRow) {
      evaluator.apply(sourceRow, 0, sourceRow.length);
      lastSourceRow = sourceRow;
    }
    return Staleness.getRowStatus(getRow(), 0, maxStalenessMicros, timeMicros);
  }

  byte[] getRow() {
    return view.isAggregate() ? row : evaluator.getOutput();
  }

  int findFeatureIndex(String name) {
    return view.findFeatureIndex(name);
  }

  RowLayout getLayout() {
    return layout;
  }

  /** Returns the indexes of the source columns that the feature {@code name} reads. */
  List<Integer> listSourceColumns(String name) {
    return transform.listSourceColumns(view.findFeatureIndex(name));
  }
}
