package dev.genlock.ingest.kafka;

import dev.genlock.core.error.GenlockException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The operator's decisions in cases at which an ingester otherwise stops.
 *
 * @param skippedRecords records that are not saved, which is a loss
 * @param ignoresCreatedTime whether {@code _created_time} has no effect, unless it is the tie order
 * @param acceptsRowsOlderThanDelete whether a record without a value may supersede a later record
 *     that has an earlier event time
 * @param replaysOldOffsets whether a new writer may read offsets that a release before 0.4.0 saved
 * @param acceptsEmptyValues whether a change event's null array or zero key is the table's value,
 *     and not Debezium's substitute for one that the database did not log
 * @param acceptsRetractionsByTimestamp whether the record timestamps of one event increase strictly
 *     from one partition to another, so that they order a retraction in all groupings
 * @param acceptsDeletesOlderThanRow whether a record without a value may lose to an earlier record
 *     whose event time is after its timestamp
 * @param acceptsColumnDefaults whether a change event's value that equals its column's default is
 *     the table's value, and not Kafka Connect's substitute for a null
 * @param acceptsBase64Bytes whether a change event's bytes are in Base64 even if they look
 *     hexadecimal
 */
public record StopOverrides(
    Set<RecordId> skippedRecords,
    boolean ignoresCreatedTime,
    boolean acceptsRowsOlderThanDelete,
    boolean replaysOldOffsets,
    boolean acceptsEmptyValues,
    boolean acceptsRetractionsByTimestamp,
    boolean acceptsDeletesOlderThanRow,
    boolean acceptsColumnDefaults,
    boolean acceptsBase64Bytes) {
  public static final StopOverrides NONE =
      new StopOverrides(Set.of(), false, false, false, false, false, false, false, false);

  /** One record of the topic. */
  public record RecordId(int partition, long offset) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,9}):([0-9]{1,18})");

    /** Parses {@code PARTITION:OFFSET}. */
    public static RecordId parse(String text) {
      Matcher matcher = FORMAT.matcher(text);
      if (!matcher.matches()) {
        throw GenlockException.invalidArgument(
            "--skip-offset is %s; expected PARTITION:OFFSET, such as 0:41"
                .formatted(GenlockException.formatValue(text)));
      }
      return new RecordId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }
  }
}
