package dev.genlock.transform;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of a request view into a reused buffer, for serving and training alike. For
 * each row, set every argument in order, and call {@link #evaluate}. The arguments are the request
 * fields, and then the features of each input. Leading ones that equal those of the previous row
 * may be left out. Not thread-safe.
 *
 * <p>A feature that names a STALE, INCOMPLETE or failed argument takes that status, whatever its
 * expression. NULL and NOT_FOUND arguments are null in expressions. An argument with which they
 * exceed the size limit of a row counts as failed.
 */
public final class RequestEvaluator {
  /** The statuses that an argument passes on, the strongest first. */
  private static final List<FeatureStatus> PROPAGATED_STATUSES =
      List.of(FeatureStatus.STALE, FeatureStatus.INCOMPLETE, FeatureStatus.TRANSFORM_ERROR);

  private final RequestTransform transform;
  private final int[] features;
  private final ArgumentRow arguments;
  private final TransformEvaluator evaluator;

  /** By argument: one bit, for the ordinal of its status. */
  private final int[] statusBits;

  private long timeMicros;

  RequestEvaluator(RequestTransform transform, int[] features) {
    this.transform = transform;
    this.features = features;
    arguments = new ArgumentRow(transform.argumentLayout);
    evaluator =
        new TransformEvaluator(
            transform.argumentLayout,
            transform.getOutputLayout(),
            transform.programs,
            transform.stepLimits);
    statusBits = new int[transform.argumentLayout.getColumnCount()];
  }

  /** Sets {@code request.time}, which is also the event time of the following rows. */
  public void setTime(long requestTimeMicros) {
    timeMicros = requestTimeMicros;
    arguments.setTime(requestTimeMicros);
  }

  /**
   * Sets an argument to a column of {@code row}, which is read only if {@code rowStatus} is
   * PRESENT.
   */
  public void setArgument(
      int argument, FeatureStatus rowStatus, RowLayout layout, byte[] row, int offset, int column) {
    FeatureStatus status =
        rowStatus == FeatureStatus.PRESENT ? layout.getStatus(row, offset, column) : rowStatus;
    if (status == FeatureStatus.PRESENT
        && !arguments.copyValue(argument, layout, row, offset, column)) {
      status = FeatureStatus.TRANSFORM_ERROR;
    }
    if (status != FeatureStatus.PRESENT) {
      arguments.setNull(argument);
    }
    statusBits[argument] = getBit(status);
  }

  /** Computes the features, and returns the size of their row in {@link #getOutput}. */
  public int evaluate() {
    RowWriter output = evaluator.getWriter();
    output.begin(timeMicros, 0);
    for (int feature : features) {
      int bits = 0;
      for (int argument : transform.argumentsByFeature[feature]) {
        bits |= statusBits[argument];
      }
      FeatureStatus propagated = findPropagatedStatus(bits);
      if (propagated != null) {
        output.setMissing(feature, propagated);
        continue;
      }
      evaluator.evaluateFeature(feature, arguments.getBytes(), 0);
      if ((bits & getBit(FeatureStatus.NOT_FOUND)) != 0
          && output.getLayout().getStatus(output.getBuffer(), 0, feature) == FeatureStatus.NULL) {
        output.setMissing(feature, FeatureStatus.NOT_FOUND);
      }
    }
    return output.finish();
  }

  /** Returns the array that holds the last row at offset 0. {@link #evaluate} may replace it. */
  public byte[] getOutput() {
    return evaluator.getOutput();
  }

  private static @Nullable FeatureStatus findPropagatedStatus(int bits) {
    if (bits != getBit(FeatureStatus.PRESENT)) {
      for (FeatureStatus status : PROPAGATED_STATUSES) {
        if ((bits & getBit(status)) != 0) {
          return status;
        }
      }
    }
    return null;
  }

  private static int getBit(FeatureStatus status) {
    return 1 << status.ordinal();
  }
}
