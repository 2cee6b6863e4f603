package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A partition has lost records that a writer had read, and has given their offsets to new ones.
 *
 * @param timeMicros when the latest truncation was noticed
 * @param leaderEpoch that of the last record before the first truncation, or -1 if no later epoch
 *     is known to have followed it. Only records of a greater epoch can have a reused offset.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogTruncation(long timeMicros, int leaderEpoch) {
  public LogTruncation merge(LogTruncation other) {
    return new LogTruncation(
        Math.max(timeMicros, other.timeMicros), Math.min(leaderEpoch, other.leaderEpoch));
  }
}
