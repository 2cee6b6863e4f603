package dev.genlock.transform;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.ErrorValue;
import dev.cel.runtime.CelEvaluationListener;
import dev.genlock.core.error.ErrorCode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of one interpreted feature at a time. Not thread-safe.
 *
 * <p>The CEL runtime reports the value of each node. A value is charged for its size, which covers
 * the linear function that consumes it; a costlier function is charged before it runs, when its
 * last operand is reported. Charges depend on the expressions and values alone, so every node and
 * every training set stops at the same point. They are part of a generation's values: lowering a
 * limit or raising a charge changes results. A step is roughly a nanosecond.
 *
 * <p>Release 0.1.0 limited a feature only by the heap. With {@link #RELEASE_1_STEP_LIMIT}, one
 * feature of the process at a time may therefore exceed {@link #MAX_LIVE_BYTES}.
 */
final class CostMeter implements CelEvaluationListener {
  private static final long MAX_GROUP_STEPS = 1 << 28;
  static final long MAX_LIVE_BYTES = 16 << 20;
  static final long RELEASE_1_STEP_LIMIT = Long.MAX_VALUE;
  private static final long RELEASE_1_MAX_LIVE_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final ReentrantLock LARGE_FEATURE_LOCK = new ReentrantLock(true);

  static final int NODE_STEPS = 64;
  private static final int ERROR_STEPS = 8192;
  private static final int TIME_ZONE_STEPS = 4096;
  private static final int MATCH_STEPS_PER_INSTRUCTION = 4;
  private static final int MAX_REUSED_PATTERN_COUNT = 4;
  private static final int REFERENCE_BYTES = 8;
  private static final int NUMBER_BYTES = 24;
  private static final int OBJECT_BYTES = 48;

  /** An {@link Error}, because CEL lets && and || absorb every {@link Exception}. */
  static final class LimitExceededError extends Error {
    private static final long serialVersionUID = 1;

    private LimitExceededError() {
      super("the expression exceeds its cost limit", null, false, false);
    }
  }

  /** The patterns whose compilation the current feature has paid for; a loop reuses them. */
  private final Map<String, Long> patternSizes = new HashMap<>();

  private CostPlan plan = CostPlan.EMPTY;

  /** By node id: the value, and its size, until the parent node has consumed it. */
  private @Nullable Object[] values = new Object[0];

  private long[] valueBytes = new long[0];
  private long remainingSteps;
  private long liveBytes;
  private boolean hasRelease1Limits;

  /**
   * Returns the step limit of each of {@code programs}. The programs that read a string, bytes or
   * list column share {@link #MAX_GROUP_STEPS} equally, and so do the other interpreted programs.
   * Unused steps are not transferred, because a training set may evaluate only some of the
   * features.
   */
  static long[] computeStepLimits(List<FeatureProgram> programs) {
    Map<Boolean, Long> groupSizes =
        programs.stream()
            .filter(FeatureProgram.Interpreted.class::isInstance)
            .collect(
                Collectors.partitioningBy(CostMeter::readsVariableLength, Collectors.counting()));
    return programs.stream()
        .mapToLong(
            p -> MAX_GROUP_STEPS / Math.max(1, groupSizes.getOrDefault(readsVariableLength(p), 0L)))
        .toArray();
  }

  private static boolean readsVariableLength(FeatureProgram program) {
    return program instanceof FeatureProgram.Interpreted interpreted
        && interpreted.variables().values().stream().anyMatch(v -> !v.type().isFixedWidth());
  }

  void beginFeature(CostPlan plan, long stepLimit) {
    this.plan = plan;
    if (values.length < plan.getIdLimit()) {
      values = new Object[plan.getIdLimit()];
      valueBytes = new long[plan.getIdLimit()];
    }
    remainingSteps = stepLimit;
    hasRelease1Limits = stepLimit == RELEASE_1_STEP_LIMIT;
    liveBytes = 0;
  }

  void endFeature() {
    patternSizes.clear();
    Arrays.fill(values, 0, plan.getIdLimit(), null);
    Arrays.fill(valueBytes, 0, plan.getIdLimit(), 0);
    if (LARGE_FEATURE_LOCK.isHeldByCurrentThread()) {
      LARGE_FEATURE_LOCK.unlock();
    }
  }

  /** Charges for decoding a column of {@code byteCount} bytes. */
  void chargeRead(int byteCount) {
    chargeSteps(byteCount);
  }

  @Override
  public void callback(CelExpr expr, Object value) {
    int id = (int) expr.id();
    CostPlan.Node node = plan.getNode(id);
    int[] children = node.children();
    if (node.kind() == CostPlan.Kind.LOGICAL
        && (values[children[0]] == null || value instanceof ErrorValue)) {
      chargeSteps(ERROR_STEPS);
    } else if (node.kind() == CostPlan.Kind.APPEND) {
      // The element stays in the loop's result, so its bytes are not released.
      valueBytes[children[1]] = 0;
    }
    for (int child : children) {
      storeValue(child, null, 0);
    }
    long size = node.kind().isAccumulator() ? 0 : measureBytes(value);
    storeValue(id, value, size);
    chargeSteps(NODE_STEPS + size / 2);
    checkMemory(0);
    if (node.consumer() != null) {
      chargeCall(node.consumer(), value);
    }
  }

  private void chargeCall(CostPlan.Call call, Object lastOperand) {
    int[] operands = call.operands();
    if (call.function() == CostPlan.Function.TIME_ZONE) {
      chargeSteps(TIME_ZONE_STEPS);
    } else if (call.function() == CostPlan.Function.DURATION) {
      // The parser copies the remaining text after each unit.
      chargeSteps(lastOperand instanceof String text ? (long) text.length() * text.length() : 0);
    } else if (values[operands[0]] instanceof String text
        && values[operands[1]] instanceof String operand) {
      if (call.function() == CostPlan.Function.MATCH) {
        chargeMatch(text, operand);
        return;
      }
      chargeSteps((long) Math.max(0, text.length() - operand.length()) * operand.length());
      if (call.function() == CostPlan.Function.SPLIT) {
        long partCount = countParts(text, operand);
        if (lastOperand instanceof Long limit && limit >= 0) {
          partCount = Math.min(partCount, limit);
        }
        checkMemory(partCount * (REFERENCE_BYTES + OBJECT_BYTES));
      }
    }
  }

  private void chargeMatch(String text, String regex) {
    Long size = patternSizes.get(regex);
    if (size == null) {
      RegexScanner scanner = new RegexScanner(regex);
      if (!scanner.isSafeToCompile()) {
        chargeSteps((long) regex.length() * NODE_STEPS);
        return;
      }
      chargeSteps(scanner.getCompileSteps());
      size = Math.min(scanner.getSize(), Regexes.MAX_PROGRAM_SIZE);
      if (patternSizes.size() < MAX_REUSED_PATTERN_COUNT) {
        patternSizes.put(regex, size);
      }
    }
    chargeSteps(size * (text.length() + 1) * MATCH_STEPS_PER_INSTRUCTION);
  }

  private static long countParts(String text, String separator) {
    if (separator.isEmpty()) {
      return text.length();
    }
    long partCount = 1;
    for (int index = text.indexOf(separator); index >= 0; partCount++) {
      index = text.indexOf(separator, index + separator.length());
    }
    return partCount;
  }

  private void storeValue(int id, @Nullable Object value, long size) {
    liveBytes += size - valueBytes[id];
    values[id] = value;
    valueBytes[id] = size;
  }

  private void chargeSteps(long stepCount) {
    if (stepCount > remainingSteps) {
      throw new LimitExceededError();
    }
    remainingSteps -= stepCount;
  }

  private void checkMemory(long additionalBytes) {
    long byteCount = liveBytes + additionalBytes;
    if (byteCount <= MAX_LIVE_BYTES) {
      return;
    }
    if (!hasRelease1Limits) {
      throw new LimitExceededError();
    }
    if (byteCount > RELEASE_1_MAX_LIVE_BYTES) {
      throw new UncomputableValueError(
          ErrorCode.INSUFFICIENT_MEMORY,
          "it needs more than %d bytes, a quarter of the heap; raise --memory"
              .formatted(RELEASE_1_MAX_LIVE_BYTES));
    }
    if (!LARGE_FEATURE_LOCK.isHeldByCurrentThread()) {
      LARGE_FEATURE_LOCK.lock();
    }
  }

  private static long measureBytes(Object value) {
    if (value instanceof String text) {
      return OBJECT_BYTES + 2L * text.length();
    } else if (value instanceof CelByteString bytes) {
      return OBJECT_BYTES + (long) bytes.size();
    } else if (value instanceof Number) {
      return NUMBER_BYTES;
    } else if (value instanceof List<?> list) {
      return measureElements(list);
    } else if (value instanceof Map<?, ?> map) {
      return measureElements(map.keySet()) + measureElements(map.values());
    }
    return value instanceof Boolean ? 0 : NUMBER_BYTES;
  }

  private static long measureElements(Iterable<?> elements) {
    long size = OBJECT_BYTES;
    for (Object element : elements) {
      size += REFERENCE_BYTES + measureBytes(Objects.requireNonNull(element));
    }
    return size;
  }
}
