package dev.genlock.ingest.kafka;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;

/** The ingester stops at a record, because only the operator can decide how to continue. */
final class RecordStopException extends GenlockException {
  private static final long serialVersionUID = 1;

  /** What the ingester may checkpoint before it stops. */
  enum Progress {
    /** All earlier records. */
    UP_TO_RECORD,
    /** The state before the consecutive rejections, so that corrected options read them again. */
    BEFORE_REJECTIONS,
    /** Nothing, because the positions have passed the record. */
    NONE
  }

  private final Progress progress;

  /** {@code problem} states the cause and its remedies, and quotes no value of the record. */
  RecordStopException(String topic, int partition, long offset, String problem, Progress progress) {
    super(ErrorCode.INVALID_ARGUMENT, formatPosition(topic, partition, offset) + ": " + problem);
    this.progress = progress;
  }

  /** Returns {@code problem} with the remedy that applies to a single record. */
  static String addSkipHint(String problem, int partition, long offset) {
    return "%s To continue without this record, which is a loss, pass --skip-offset %d:%d."
        .formatted(problem.endsWith(".") ? problem : problem + ".", partition, offset);
  }

  static String formatPosition(String topic, int partition, long offset) {
    return "topic %s partition %d offset %d".formatted(topic, partition, offset);
  }

  Progress getProgress() {
    return progress;
  }
}
