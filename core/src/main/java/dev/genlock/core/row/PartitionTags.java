package dev.genlock.core.row;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.GenlockException;
import org.jspecify.annotations.Nullable;

/**
 * The tags that name the partition of a row whose {@link StreamOrigin} is ordered only against rows
 * of that partition. A primary refuses a tagged row if its key holds a row with another tag.
 */
public final class PartitionTags {
  /** The tag of a row that is ordered against every other row. */
  public static final int NONE = 0;

  /** The tag of the records without a key, whose timestamps order them against each other. */
  public static final int KEYLESS = 1;

  /** The number of tags. A topic has at most 4,096 partitions. */
  static final int COUNT = 1 << 13;

  private static final int FIRST_PARTITION_TAG = 2;

  /**
   * Marks a row that its writer has checked against an earlier lookup. The primary contests it if
   * {@link ContestedRows#isDeleteOutOfOrder}, and stores it without the tag. This tag does not
   * affect the order.
   */
  public static final int CHECKED = FIRST_PARTITION_TAG + 4096;

  /**
   * The partitions that the tags above {@link #CHECKED} tell apart. Later ones share their tags.
   */
  private static final int NAMED_PARTITION_COUNT = (COUNT - CHECKED - 1) / 2;

  private static final int FIRST_KEYLESS_PARTITION_TAG = CHECKED + 1 + NAMED_PARTITION_COUNT;

  private PartitionTags() {}

  /** Returns the tag that only names the partition of a row whose tie value orders it. */
  public static int encodeUnorderedPartition(String topic, int partition) {
    return CHECKED + 1 + computePartitionIndex(topic, partition);
  }

  /** Returns the tag that is ordered like {@link #KEYLESS}, and also names the partition. */
  public static int encodeKeylessPartition(String topic, int partition) {
    return FIRST_KEYLESS_PARTITION_TAG + computePartitionIndex(topic, partition);
  }

  /** The partitions of {@code topic} have consecutive indexes, from one that its name selects. */
  private static int computePartitionIndex(String topic, int partition) {
    int firstIndex = Math.floorMod(KeyHash.computeInt64(topic.hashCode()), NAMED_PARTITION_COUNT);
    return (firstIndex + partition) % NAMED_PARTITION_COUNT;
  }

  /** Returns the part of {@code wholeTag} that restricts the order, which may be {@link #NONE}. */
  public static int getOrderTag(int wholeTag) {
    if (wholeTag >= FIRST_KEYLESS_PARTITION_TAG) {
      return KEYLESS;
    }
    return wholeTag < CHECKED ? wholeTag : NONE;
  }

  /**
   * Returns whether two rows of a stream may be from different partitions, by their whole tags. A
   * row from before 0.4.1 may name no partition, and then counts as being from the other's.
   */
  public static boolean mayDifferInPartition(int tag, int otherTag) {
    return isConflict(tag, otherTag) && tag != KEYLESS && otherTag != KEYLESS;
  }

  public static int encodePartition(int partition) {
    return FIRST_PARTITION_TAG + partition;
  }

  /** Returns whether rows with these tags have no order against each other. */
  public static boolean isConflict(int tag, int otherTag) {
    return tag != NONE && otherTag != NONE && tag != otherTag;
  }

  /** Returns the refusal of {@code row} if it has no order against {@code stored}, or else null. */
  public static @Nullable GenlockException findConflict(
      String sourceName, byte[] row, int rowOffset, byte[] stored, int storedOffset) {
    int tag = StreamOrigin.getPartitionTag(row, rowOffset);
    int storedTag = StreamOrigin.getPartitionTag(stored, storedOffset);
    if (!isConflict(tag, storedTag)) {
      return null;
    }
    return createRefusal(
        sourceName,
        "one entity has records %s and %s, at offsets %d and %d"
            .formatted(
                describeTag(storedTag),
                describeTag(tag),
                StreamOrigin.getRecordOffset(stored, storedOffset),
                StreamOrigin.getRecordOffset(row, rowOffset)));
  }

  /** Returns the error for an input that offsets cannot order, because of {@code violation}. */
  public static GenlockException createRefusal(String sourceName, String violation) {
    String declaredName = Names.removeGroupingSuffix(sourceName);
    // In a later grouping, the two records are a moved event and its retraction.
    String movedEventHint =
        declaredName.equals(sourceName)
            ? ""
            : " The retractions of %s then need --accept-retractions-by-timestamp, so if every record has a _created_time, add \"tie_order: created_time\" instead."
                .formatted(declaredName);
    return GenlockException.invalidArgument(
        ("%s, so offsets cannot order records of equal event time. Add the line"
                + " \"tie_order: timestamp\" to source %s and apply it.%s")
            .formatted(violation, declaredName, movedEventHint));
  }

  private static String describeTag(int tag) {
    return tag == KEYLESS ? "without a record key" : "in partition " + (tag - FIRST_PARTITION_TAG);
  }
}
