package dev.genlock.aggregate;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A function with its parameters and step. Immutable and thread-safe.
 *
 * <p>The caller evaluates the expression and the filter, so it keeps one instance for each distinct
 * function, parameters, expression, filter and step. Windows that share an instance share its
 * summaries and rollups.
 */
public final class Accumulator {
  public static final int DEFAULT_DECIMALS = 9;
  public static final int MAX_DECIMALS = 18;
  public static final int MAX_LIMIT = 100;

  /** The parameters that a feature states. Each is null if it is omitted. */
  public record Parameters(
      @Nullable Integer decimals,
      @Nullable Integer limit,
      @Nullable BigDecimal percentile,
      @Nullable Duration halfLife) {
    public static final Parameters NONE = new Parameters(null, null, null, null);
  }

  final AggregateFunction function;
  final long stepMicros;
  final int limit;
  final int percentileMillionths;
  final long halfLifeMicros;
  private final ValueType inputType;
  private final double scale;
  private final double maxScaledMagnitude;

  /** Null unless the function's state has a fixed size. */
  private final @Nullable WordKernel kernel;

  /**
   * @param inputType the type of the expression; any type for a {@code count} without one
   * @param window a window with the accumulator's step; its length is ignored
   * @throws dev.genlock.core.error.GenlockException if the type or a parameter does not suit {@code
   *     function}
   */
  public Accumulator(
      AggregateFunction function, ValueType inputType, Window window, Parameters parameters) {
    if (!function.acceptsType(inputType)) {
      throw invalidArgument(
          "function %s does not accept the type %s; expected one of %s"
              .formatted(
                  function,
                  inputType,
                  Arrays.stream(ValueType.values()).filter(function::acceptsType).toList()));
    }
    this.function = function;
    this.inputType = inputType;
    stepMicros = window.stepMicros;

    boolean isDecayed = function == AggregateFunction.DECAYED_SUM;
    boolean isPercentile = function == AggregateFunction.APPROX_PERCENTILE;
    boolean isScaled = function.isAdditive() && (hasFloatInput() || isDecayed);
    checkPresence("limit", parameters.limit(), function.returnsList());
    checkPresence("percentile", parameters.percentile(), isPercentile);
    checkPresence("half_life", parameters.halfLife(), isDecayed);
    if (!isScaled) {
      checkPresence("decimals", parameters.decimals(), false);
    }
    limit = parameters.limit() == null ? 1 : checkRange("limit", parameters.limit(), 1, MAX_LIMIT);
    percentileMillionths =
        parameters.percentile() == null ? 0 : Percentiles.toMillionths(parameters.percentile());
    halfLifeMicros =
        parameters.halfLife() == null ? 0 : Window.toMicros("half_life", parameters.halfLife());
    int decimals =
        parameters.decimals() == null
            ? DEFAULT_DECIMALS
            : checkRange("decimals", parameters.decimals(), 0, MAX_DECIMALS);
    scale = isScaled ? (double) Math.powExact(10L, decimals) : 1;
    if (isScaled) {
      maxScaledMagnitude = Math.nextDown(0x1p63);
    } else {
      maxScaledMagnitude = isPercentile ? Percentiles.MAX_MAGNITUDE : Double.POSITIVE_INFINITY;
    }
    kernel =
        switch (function) {
          case COUNT, SUM, MEAN, VARIANCE -> new MomentKernel(function, hasFloatInput(), scale);
          case MIN, MAX -> new ExtremeKernel(function == AggregateFunction.MIN);
          case DECAYED_SUM -> new DecayKernel(halfLifeMicros, scale);
          default -> null;
        };
  }

  /** Creates the accumulator of several others, which accepts every event. */
  Accumulator(CompositeKernel kernel, Window window) {
    this.kernel = kernel;
    function = AggregateFunction.COUNT;
    inputType = ValueType.INT64;
    stepMicros = window.stepMicros;
    limit = 1;
    percentileMillionths = 0;
    halfLifeMicros = 0;
    scale = 1;
    maxScaledMagnitude = Double.POSITIVE_INFINITY;
  }

  boolean hasKernel() {
    return kernel != null;
  }

  WordKernel getKernel() {
    return Objects.requireNonNull(kernel);
  }

  /** Returns the type of the values in an {@link AggregateResult}. */
  public ValueType getResultType() {
    return switch (function) {
      case COUNT, DISTINCT_COUNT, APPROX_DISTINCT -> ValueType.INT64;
      case SUM -> hasFloatInput() ? ValueType.FLOAT64 : ValueType.INT64;
      case MEAN, VARIANCE, APPROX_PERCENTILE, DECAYED_SUM -> ValueType.FLOAT64;
      case MIN, MAX, FIRST, LAST -> inputType;
      case LAST_N, LAST_DISTINCT, TOP_K -> ValueType.parse("list<" + inputType + ">");
    };
  }

  /** Returns whether a numeric result is read with {@link AggregateResult#getLong}. */
  boolean hasIntegerResult() {
    return switch (function) {
      case COUNT, DISTINCT_COUNT, APPROX_DISTINCT -> true;
      case MEAN, VARIANCE, APPROX_PERCENTILE, DECAYED_SUM -> false;
      default -> !hasFloatInput();
    };
  }

  /** Returns the index of the tile that contains {@code timeMicros}. */
  public long getTileIndex(long timeMicros) {
    return stepMicros == 0 ? 0 : Math.floorDiv(timeMicros, stepMicros);
  }

  /** Returns the summary of a key without events. */
  public Summary createSummary() {
    if (kernel != null) {
      return new WordSummary(this, kernel);
    }
    return switch (function) {
      case FIRST -> new FirstSummary(this);
      case TOP_K -> new TopKSummary(this);
      case DISTINCT_COUNT -> new DistinctSummary(this);
      case APPROX_DISTINCT -> new RegisterSummary(this);
      case APPROX_PERCENTILE -> new PercentileSummary(this);
      default -> new RecentSummary(this);
    };
  }

  State createState() {
    if (kernel != null) {
      return new WordState(this, kernel);
    }
    return switch (function) {
      case FIRST, LAST, LAST_N, LAST_DISTINCT -> new ListState(this);
      default -> new CountedState(this);
    };
  }

  /**
   * Returns false if the expression of {@code event} failed, or gave NaN or a value out of range.
   */
  boolean isValid(Event event) {
    return isValid(event.number);
  }

  /** If it holds for {@code number}, it holds for every number of a lesser magnitude. */
  boolean isValid(double number) {
    return Math.abs(number * scale) <= maxScaledMagnitude;
  }

  /** Returns the first time after the tile at {@code tileIndex}. */
  long getTileEndMicros(long tileIndex) {
    return stepMicros == 0 ? Long.MAX_VALUE : (tileIndex + 1) * stepMicros;
  }

  void checkSame(Accumulator other) {
    if (other != this) {
      throw new IllegalArgumentException(
          "the argument belongs to another accumulator, of the function " + other.function);
    }
  }

  private boolean hasFloatInput() {
    return inputType == ValueType.FLOAT32 || inputType == ValueType.FLOAT64;
  }

  private void checkPresence(String field, @Nullable Object value, boolean isRequired) {
    if (isRequired && value == null) {
      throw invalidArgument("function %s requires %s".formatted(function, field));
    }
    if (!isRequired && value != null) {
      throw invalidArgument(
          "function %s of %s does not use %s; remove it".formatted(function, inputType, field));
    }
  }

  private static int checkRange(String field, int value, int min, int max) {
    if (value < min || value > max) {
      String message = "%s is %d; expected %d to %d".formatted(field, value, min, max);
      throw value < min ? invalidArgument(message) : limitExceeded(message);
    }
    return value;
  }
}
