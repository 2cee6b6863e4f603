package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A recorded correction that may not have reached all its keys. Until its caller finishes it, or
 * until {@code expiresMicros}, primaries accept its rows, and give new rows an {@linkplain
 * dev.genlock.core.row.RowTrailer#getArrivalEpoch arrival epoch}.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OpenCorrection(long epoch, long expiresMicros) {}
