package dev.genlock.harness.workload;

import dev.genlock.client.FeatureVector;
import dev.genlock.core.row.FeatureStatus;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes served vectors as a model server does, in bulk, and compares every feature with the
 * {@link Oracle}. One instance serves one thread: it holds the batch that was decoded last.
 *
 * <p>A row with the key and event time of a correct first vector's row is compared with that,
 * feature by feature, instead of being computed again.
 */
public final class VectorChecker {
  /** The minimum version of a row about which nothing is known. */
  public static final long ANY_VERSION = Long.MIN_VALUE;

  /** The difference from the cluster's clock within which STALE and PRESENT are both accepted. */
  private static final long CLOCK_TOLERANCE_MICROS = 1_000_000;

  private final long maxStalenessMicros;
  private final @Nullable AggregateChecker aggregateChecker;
  private double[] values = new double[0];
  private boolean[] valid = new boolean[0];
  private long[] firstVersions = new long[0];

  // The first vector's features that are not in values: their indexes, statuses and values, and
  // their end for each view.
  private int[] otherIndexes = new int[0];
  private FeatureStatus[] otherStatuses = new FeatureStatus[0];
  private @Nullable Object[] otherValues = new Object[0];
  private int[] otherEnds = new int[0];

  /** The index in {@link #values} of the vector that is being checked. */
  private int vectorOffset;

  /** What a caller asked for, and what it knew then. Views are indexed as in the deployment. */
  public interface Request {
    WorkloadDeployment getDeployment();

    int getVectorCount();

    long getKey(int vectorIndex, int entityIndex);

    /** Returns the generation that the caller's manifest pins. */
    int getGeneration(int viewIndex);

    /** Returns the newest event time that was acknowledged for the row before the read began. */
    long getMinVersion(int vectorIndex, int viewIndex);

    /** Returns how many streamed events of a grouping's key were acknowledged before the read. */
    default long getMinEventCount(int vectorIndex, int groupingIndex) {
      return 0;
    }

    /** Returns the wall time at which the read began. */
    long getStartMicros();
  }

  public VectorChecker(Workload workload) {
    EventWorkload events = workload.findEvents();
    aggregateChecker = events == null ? null : new AggregateChecker(events);
    long boundSeconds = workload.getSpec().views().maxStalenessSeconds();
    maxStalenessMicros = boundSeconds == 0 ? Long.MAX_VALUE / 2 : boundSeconds * 1_000_000;
  }

  /** Passes what is wrong with each vector of an answer that arrived at {@code endMicros}. */
  public void reportDefects(
      Request request, ServedBatch batch, long endMicros, Consumer<String> onDefect) {
    int featureCount = batch.getFeatureCount();
    if (values.length < request.getVectorCount() * featureCount) {
      values = new double[request.getVectorCount() * featureCount];
      valid = new boolean[values.length];
    }
    batch.copyTo(values, valid);
    boolean firstIsCorrect = false;
    for (int vectorIndex = 0; vectorIndex < request.getVectorCount(); vectorIndex++) {
      vectorOffset = vectorIndex * featureCount;
      String defect = findDefect(request, vectorIndex, batch, firstIsCorrect, endMicros);
      if (defect != null) {
        onDefect.accept(defect);
      }
      if (vectorIndex == 0 && defect == null && request.getVectorCount() > 1) {
        firstIsCorrect = true;
        saveFirstVector(request.getDeployment().views(), batch);
      }
    }
  }

  private void saveFirstVector(List<WorkloadView> views, ServedBatch batch) {
    int featureCount = batch.getFeatureCount();
    if (otherIndexes.length < featureCount) {
      firstVersions = new long[featureCount];
      otherIndexes = new int[featureCount];
      otherStatuses = new FeatureStatus[featureCount];
      otherValues = new Object[featureCount];
      otherEnds = new int[featureCount];
    }
    ServedVector vector = batch.getVector(0);
    int index = 0;
    int count = 0;
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      firstVersions[viewIndex] = vector.getEventTimeMicros(index);
      WorkloadView view = views.get(viewIndex);
      for (int column = 0; column < view.servedFeatureCount; column++) {
        if (!valid[index]) {
          otherIndexes[count] = index;
          otherStatuses[count] = vector.getStatus(index);
          otherValues[count] =
              otherStatuses[count] != FeatureStatus.PRESENT
                  ? null
                  : view.kinds[column] == ColumnKind.STRING
                      ? vector.getString(index)
                      : vector.getFloats(index);
          count++;
        }
        index++;
      }
      otherEnds[viewIndex] = count;
    }
  }

  private @Nullable String findDefect(
      Request request, int vectorIndex, ServedBatch batch, boolean firstIsCorrect, long endMicros) {
    ServedVector vector = batch.getVector(vectorIndex);
    List<WorkloadView> views = request.getDeployment().views();

    int first = 0;
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      WorkloadView view = views.get(viewIndex);
      long key = request.getKey(vectorIndex, view.getEntityIndex());
      long version = vector.getEventTimeMicros(first);

      int generation = request.getGeneration(viewIndex);
      String defect;
      if (vector.getGeneration(first) != generation) {
        defect = describe("generation", generation, vector.getGeneration(first));
      } else if (firstIsCorrect
          && key == request.getKey(0, view.getEntityIndex())
          && version == firstVersions[viewIndex]
          && version >= request.getMinVersion(vectorIndex, viewIndex)
          && equalsFirstVector(vector, viewIndex, first, first + view.servedFeatureCount)) {
        defect = null;
      } else if (!Oracle.isCovered(view, key)) {
        defect = findStatusDefect(vector, first, view, FeatureStatus.NOT_FOUND);
      } else if (version == FeatureVector.NO_EVENT_TIME) {
        defect = describe("status", "a row", FeatureStatus.NOT_FOUND);
      } else if (version < request.getMinVersion(vectorIndex, viewIndex)) {
        defect =
            describe(
                "event time",
                "at least the acknowledged " + request.getMinVersion(vectorIndex, viewIndex),
                version);
      } else if (request.getStartMicros() - version > maxStalenessMicros + CLOCK_TOLERANCE_MICROS
          || (endMicros - version > maxStalenessMicros - CLOCK_TOLERANCE_MICROS
              && vector.getStatus(first) == FeatureStatus.STALE)) {
        defect = findStatusDefect(vector, first, view, FeatureStatus.STALE);
      } else {
        defect = findValueDefect(vector, first, view, generation, key, version);
      }
      if (defect != null) {
        return "%s@%d, key %d: %s".formatted(view.getName(), generation, key, defect);
      }
      first += view.servedFeatureCount;
    }
    int featureCount = first + (aggregateChecker == null ? 0 : aggregateChecker.getFeatureCount());
    if (featureCount != batch.getFeatureCount()) {
      return describe("feature count", featureCount, batch.getFeatureCount());
    }
    return aggregateChecker == null
        ? null
        : aggregateChecker.findDefect(
            request, vectorIndex, vector::getStatus, first, values, valid, vectorOffset);
  }

  private boolean equalsFirstVector(ServedVector vector, int viewIndex, int start, int end) {
    for (int i = viewIndex == 0 ? 0 : otherEnds[viewIndex - 1]; i < otherEnds[viewIndex]; i++) {
      int index = otherIndexes[i];
      if (vector.getStatus(index) != otherStatuses[i]
          || (otherValues[i] instanceof String text && !text.equals(vector.getString(index)))
          || (otherValues[i] instanceof float[] list
              && !Arrays.equals(list, vector.getFloats(index)))) {
        return false;
      }
    }
    return Arrays.equals(values, start, end, values, vectorOffset + start, vectorOffset + end)
        && Arrays.equals(valid, start, end, valid, vectorOffset + start, vectorOffset + end);
  }

  private @Nullable String findStatusDefect(
      ServedVector vector, int first, WorkloadView view, FeatureStatus expected) {
    for (int index = first; index < first + view.servedFeatureCount; index++) {
      if (valid[vectorOffset + index] || vector.getStatus(index) != expected) {
        return describe("status", expected, vector.getStatus(index));
      }
    }
    return null;
  }

  private @Nullable String findValueDefect(
      ServedVector vector, int first, WorkloadView view, int generation, long key, long version) {
    long rowHash = Oracle.hashRow(view, key, version);
    int column = findWrongNumber(vector, first, view, generation, rowHash);
    if (column < 0) {
      column = findWrongOther(vector, first, view, generation, rowHash);
    }
    return column < 0
        ? null
        : describe(
            WorkloadView.getColumnName(column) + " at event time " + version,
            Oracle.getValues(view, generation, key, version).get(column),
            formatServedValue(vector, first + column, view.kinds[column]));
  }

  /** Returns the first number column with a wrong value, or -1. */
  private int findWrongNumber(
      ServedVector vector, int first, WorkloadView view, int generation, long rowHash) {
    double[] numbers = values;
    boolean[] present = valid;
    int offset = vectorOffset + first;
    for (long numberColumn : view.numberColumns) {
      int column = (int) (numberColumn >>> 8);
      long hash = Oracle.hashColumn(rowHash, column);
      if (Oracle.isNull(view, hash)
          ? !isServedAsNull(vector, first + column)
          : !present[offset + column]
              || numbers[offset + column] != Oracle.getNumber(numberColumn, hash, generation)) {
        return column;
      }
    }
    return -1;
  }

  /** Returns the first other column with a wrong value, or -1. */
  private int findWrongOther(
      ServedVector vector, int first, WorkloadView view, int generation, long rowHash) {
    for (int column : view.otherColumns) {
      int index = first + column;
      long hash = Oracle.hashColumn(rowHash, column);
      int offset = Oracle.getOffset(view, generation, column);
      ColumnKind kind = view.kinds[column];
      boolean correct;
      if (Oracle.isNull(view, hash)) {
        correct = isServedAsNull(vector, index);
      } else if (kind == ColumnKind.BOOL) {
        correct =
            valid[vectorOffset + index]
                && values[vectorOffset + index] == (Oracle.getBoolean(hash, offset) ? 1 : 0);
      } else if (valid[vectorOffset + index] || vector.getStatus(index) != FeatureStatus.PRESENT) {
        correct = false;
      } else if (kind == ColumnKind.STRING) {
        correct = Oracle.matchesString(vector.getString(index), hash, offset);
      } else {
        correct = Arrays.equals(vector.getFloats(index), Oracle.getEmbedding(view, hash));
      }
      if (!correct) {
        return column;
      }
    }
    return -1;
  }

  private boolean isServedAsNull(ServedVector vector, int index) {
    return !valid[vectorOffset + index] && vector.getStatus(index) == FeatureStatus.NULL;
  }

  private Object formatServedValue(ServedVector vector, int index, ColumnKind kind) {
    if (vector.getStatus(index) != FeatureStatus.PRESENT) {
      return vector.getStatus(index);
    }
    return switch (kind) {
      case STRING -> vector.getString(index);
      case EMBEDDING -> Arrays.toString(vector.getFloats(index));
      default -> values[vectorOffset + index];
    };
  }

  private static String describe(String subject, @Nullable Object expected, Object actual) {
    return subject + ": expected " + expected + ", but got " + actual;
  }
}
