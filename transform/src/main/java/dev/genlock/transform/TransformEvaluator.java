package dev.genlock.transform;

import dev.cel.common.CelErrorCode;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FixedColumnCopier;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Computes generation rows from source rows into a reused buffer. Not thread-safe.
 *
 * <p>The output depends on the source row alone. A feature whose expression fails, or whose result
 * does not fit its type or the row size limit, or that exceeds a limit of {@link CostMeter}, gets
 * the error marker; the others are unaffected. Only an {@link UncomputableValueError} refuses the
 * whole row.
 */
public final class TransformEvaluator {
  private final RowLayout sourceLayout;

  private final FeatureProgram[] programs;
  private final long[] stepLimits;
  private final long[] stack;
  private final FixedColumnCopier copier;

  /** The features that {@link #copier} does not set. */
  private final int[] remainingFeatures;

  private final RowWriter writer;
  private final CostMeter meter = new CostMeter();
  private final RowResolver resolver;
  private long errorCount;

  TransformEvaluator(
      RowLayout sourceLayout,
      RowLayout outputLayout,
      List<FeatureProgram> programs,
      long[] stepLimits) {
    this.sourceLayout = sourceLayout;

    this.programs = programs.toArray(new FeatureProgram[0]);
    this.stepLimits = stepLimits;
    stack =
        new long
            [1 + programs.stream().mapToInt(FeatureProgram::getPrimitiveNodeCount).max().orElse(0)];
    Map<Integer, Integer> copiedColumns = new TreeMap<>();
    for (int feature = 0; feature < programs.size(); feature++) {
      if (programs.get(feature) instanceof FeatureProgram.Copy copy
          && outputLayout.getType(feature).isFixedWidth()) {
        copiedColumns.put(feature, copy.column());
      }
    }
    copier = new FixedColumnCopier(sourceLayout, outputLayout, copiedColumns);
    remainingFeatures =
        IntStream.range(0, programs.size()).filter(i -> !copiedColumns.containsKey(i)).toArray();
    writer = new RowWriter(outputLayout);
    resolver = new RowResolver(sourceLayout, meter);
  }

  /**
   * Transforms a row that passes the source's {@link RowLayout#validate}, and returns the size of
   * the result in {@link #getOutput}. A tombstone gives a tombstone.
   */
  public int apply(byte[] sourceRow, int offset, int length) {
    if (length < sourceLayout.getHeaderSize()
        || RowHeader.getTag(sourceRow, offset) != sourceLayout.getTag()) {
      throw new IllegalArgumentException("sourceRow is not a row of the view's source generation");
    }
    long eventTimeMicros = RowHeader.getEventTimeMicros(sourceRow, offset);
    if (RowHeader.isTombstone(sourceRow, offset)) {
      return writer.writeTombstone(eventTimeMicros, 0);
    }
    writer.begin(eventTimeMicros, 0);
    copier.copyColumns(sourceRow, offset, writer);
    for (int feature : remainingFeatures) {
      evaluateFeature(feature, sourceRow, offset);
    }
    return writer.finish();
  }

  /** Sets one feature of the row that {@link #getWriter} has begun. */
  void evaluateFeature(int feature, byte[] sourceRow, int offset) {
    FeatureProgram program = programs[feature];
    try {
      if (program instanceof FeatureProgram.Primitive primitive) {
        compute(feature, primitive, sourceRow, offset);
      } else if (program instanceof FeatureProgram.Copy copy) {
        writer.copyColumn(feature, sourceLayout, sourceRow, offset, copy.column());
      } else {
        interpret(feature, (FeatureProgram.Interpreted) program, sourceRow, offset);
      }
    } catch (GenlockException e) {
      markError(feature);
    } catch (UncomputableValueError e) {
      throw new GenlockException(
          e.code,
          "a feature of a view generation of release 0.1.0 cannot be computed: %s, or replace and stop that generation"
              .formatted(e.getMessage()),
          e);
    }
  }

  RowWriter getWriter() {
    return writer;
  }

  /** Returns the array that holds the last result at offset 0. {@link #apply} may replace it. */
  public byte[] getOutput() {
    return writer.getBuffer();
  }

  /** Returns the number of error markers that this evaluator has written. */
  public long getErrorCount() {
    return errorCount;
  }

  private void compute(int feature, FeatureProgram.Primitive expression, byte[] row, int offset) {
    int status = PrimitiveMachine.evaluate(expression.code(), 0, row, offset, stack);
    if (status == PrimitiveMachine.STATUS_ERROR) {
      markError(feature);
    } else if (status == PrimitiveMachine.STATUS_PRESENT) {
      long bits = stack[0];
      switch (writer.getLayout().getType(feature)) {
        case BOOL -> writer.setBoolean(feature, bits != 0);
        case INT32 -> writer.setInt(feature, (int) bits);
        case FLOAT32 -> writer.setFloat(feature, Float.intBitsToFloat((int) bits));
        case FLOAT64 -> writer.setDouble(feature, Double.longBitsToDouble(bits));
        default -> writer.setLong(feature, bits);
      }
    }
  }

  private void interpret(
      int feature, FeatureProgram.Interpreted expression, byte[] row, int offset) {
    if (hasNull(expression.requiredColumns(), row, offset)) {
      return;
    }
    resolver.reset(expression.variables(), row, offset);
    meter.beginFeature(expression.costPlan(), stepLimits[feature]);
    Object result;
    try {
      result = expression.program().trace(resolver, meter);
    } catch (CostMeter.LimitExceededError e) {
      markError(feature);
      return;
    } catch (CelEvaluationException e) {
      // An expression can pass over a null column with && or ||, and then fail for another reason.
      if (!resolver.hasReadNull()
          || e.getErrorCode() != CelErrorCode.ATTRIBUTE_NOT_FOUND
          || (expression.reportsMissingKeys() && isMissingKey(e))) {
        markError(feature);
      }
      return;
    } finally {
      meter.endFeature();
      resolver.releaseRow();
    }
    if (!(result instanceof NullValue)) {
      writer.setValue(feature, fromCelValue(result));
    }
  }

  /** CEL gives a missing map key the code and the exception class of an absent variable. */
  private static boolean isMissingKey(CelEvaluationException error) {
    return error.getCause() != null
        && !String.valueOf(error.getCause().getMessage()).startsWith("No such attribute(s): ");
  }

  private boolean hasNull(int[] columns, byte[] row, int offset) {
    for (int column : columns) {
      if (sourceLayout.isNull(row, offset, column)) {
        return true;
      }
    }
    return false;
  }

  private void markError(int feature) {
    writer.setError(feature);
    errorCount++;
  }

  private static Object fromCelValue(Object value) {
    if (value instanceof CelByteString bytes) {
      return bytes.toByteArray();
    }
    return value instanceof List<?> elements
        ? elements.stream().map(TransformEvaluator::fromCelValue).toList()
        : value;
  }
}
