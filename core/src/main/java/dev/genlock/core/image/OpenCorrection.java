package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A recorded correction that may not have reached all its keys. Until its caller finishes it, or
 * until {@code expiresMicros}, primaries accept its rows, and give new rows an {@linkplain
 * dev.genlock.core.row.RowTrailer#getArrivalEpoch arrival epoch}.
 *
 * @param expiredBeforeMicros the floor of the retentions that were lengthened while it was open.
 *     Its rows before this time stay ignored, because they or their successors may have expired.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OpenCorrection(long epoch, long expiresMicros, long expiredBeforeMicros) {
  public OpenCorrection(long epoch, long expiresMicros) {
    this(epoch, expiresMicros, Long.MIN_VALUE);
  }

  OpenCorrection withRowsExpiredBefore(long floorMicros) {
    return new OpenCorrection(epoch, expiresMicros, Math.max(expiredBeforeMicros, floorMicros));
  }
}
