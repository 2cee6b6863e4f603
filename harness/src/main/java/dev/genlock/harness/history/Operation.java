package dev.genlock.harness.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.client.FeatureVector;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call as its caller saw it, retries included. Times are nanoseconds since the Unix epoch.
 *
 * @param error null if the call succeeded. After a retryable error a change may or may not apply.
 */
public record Operation(
    String caller, long invokeNanos, long completeNanos, Call call, @Nullable ErrorCode error) {

  /** What was asked and, on success, what was returned. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Call
      permits Read,
          ModelPoll,
          WatchPoll,
          Write,
          Admin,
          SessionCall,
          Load,
          QuietPeriod,
          DataCall,
          EventCall,
          Evaluations {}

  /**
   * A read of vectors, or a failed attempt to open a manifest.
   *
   * @param rows for each vector, one row for each view binding, in the manifest's order
   */
  public record Read(String deployment, String manifestId, long epoch, List<RowRead> rows)
      implements Call {}

  /** A query of a deployment's active manifest and model version. Each may be null. */
  public record ModelPoll(String deployment, @Nullable String manifestId, @Nullable String version)
      implements Call {}

  /** A query of the state of a deployment's watch, which began at {@code watchEpoch}. */
  public record WatchPoll(String deployment, long watchEpoch, PromotionWatch.State state)
      implements Call {}

  /**
   * One returned row.
   *
   * @param status NOT_FOUND, STALE, or PRESENT for a row whose features have their own statuses
   * @param digest the hash of a PRESENT row's statuses and values, as {@link ValueOracle} defines
   */
  public record RowRead(
      String view,
      int generation,
      long key,
      FeatureStatus status,
      long eventTimeMicros,
      long digest) {
    /** Returns whether this is what a read returns while {@code row} is stored. */
    boolean shows(RowWrite row, ValueOracle oracle) {
      boolean sameRow = !row.deleted() && eventTimeMicros == row.eventTimeMicros();
      return switch (status) {
        case NOT_FOUND -> row.deleted();
        case STALE -> sameRow;
        case PRESENT -> sameRow && digest == oracle.computeDigest(view, generation, row);
        default -> false;
      };
    }
  }

  /** What the request views of one read computed. Their inputs are recorded as that read's rows. */
  public record Evaluations(List<Evaluation> rows) implements Call {}

  /**
   * One row of a request view. Each element of {@code inputs} and {@code outputs} is the text of a
   * value, or the name of its status if that is not PRESENT.
   *
   * @param offset the request field
   * @param timeMicros the event time of the outputs, which is {@code request.time}
   */
  public record Evaluation(
      int generation,
      int inputGeneration,
      long offset,
      long timeMicros,
      List<String> inputs,
      List<String> outputs) {
    /** Returns whether that generation of a scenario's request view reads {@code request.time}. */
    public static boolean readsTime(int generation) {
      return generation % 2 == 0;
    }

    boolean hasTime() {
      return timeMicros != FeatureVector.NO_EVENT_TIME;
    }
  }

  /** A write to one source generation. */
  public record Write(GenerationName source, List<RowWrite> rows) implements Call {}

  /** A row or tombstone. Its key and its two times determine its content. */
  public record RowWrite(long key, long eventTimeMicros, long createdTimeMicros, boolean deleted) {
    static final Comparator<RowWrite> ORDER =
        Comparator.comparingLong(RowWrite::eventTimeMicros)
            .thenComparingLong(RowWrite::createdTimeMicros);
  }

  /**
   * An administrative call.
   *
   * @param epoch the reply's epoch, or 0 if it has none
   * @param generations the view generations that the reply names. For a manifest these are the
   *     accepted ones, by binding, the trained one first.
   * @param manifestId the id of a returned manifest
   */
  public record Admin(
      AdminRequest<?> request,
      long epoch,
      List<Generation> generations,
      @Nullable String manifestId)
      implements Call {}

  /**
   * A call of a stream writer. The rows of a WRITE are also recorded as a {@link Write}.
   *
   * @param session grows with each attempt to open a session
   * @param position the one that a CHECKPOINT sends, or that an OPEN resumes at
   */
  public record SessionCall(Kind kind, int session, long position) implements Call {
    /** What was asked of the session. */
    public enum Kind {
      OPEN,
      WRITE,
      CHECKPOINT
    }
  }

  /**
   * An initial load, from the definition of its source to a read of all its keys.
   *
   * @param servedRowCount the rows that the view returned with the expected values
   */
  public record Load(
      GenerationName source, boolean readyBeforeSeal, int rowCount, int servedRowCount)
      implements Call {}

  /** A numbered view generation. */
  public record Generation(String view, int number, String fingerprint) {}

  /** Marks an interval, after recovery from the last fault, in which calls must succeed. */
  public record QuietPeriod() implements Call {}

  public boolean succeeded() {
    return error == null;
  }

  /**
   * Returns whether it is a write whose rows may be saved. Even a refusal can follow an attempt
   * whose reply was lost, unless the rows are invalid.
   */
  boolean mayHaveSavedRows() {
    return call instanceof Write && error != ErrorCode.INVALID_ARGUMENT;
  }

  /** Returns whether the call failed in a way that leaves its effect unknown. */
  public boolean hasUnknownOutcome() {
    return error != null && (error.isRetryable() || error == ErrorCode.INTERNAL);
  }
}
