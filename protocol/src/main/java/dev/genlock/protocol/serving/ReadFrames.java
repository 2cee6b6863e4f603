package dev.genlock.protocol.serving;

import dev.genlock.core.row.LittleEndian;

/**
 * The layout of read requests and replies. All numbers are little-endian.
 *
 * <pre>
 * request: u8 type, i32 requestId, i64 routeId, i64 epoch, u8 flags, group*
 * group:   u16 viewCount, u16 keyCount, view * viewCount, (u16 length, key) * keyCount
 * view:    u8 viewIndex, u8 maskWordCount, i64 maskWord * maskWordCount
 * reply:   u8 type, i32 requestId, u8 status, i64 epoch, i32 leaseMicros, i64 clusterTimeMicros,
 *          i32 serviceMicros, (i32 length, row) for each group, then each key, then each view,
 *          with FLAG_DATA_VERSIONS: (i32 sourceId, i32 dataVersionId) * count, u16 count
 * </pre>
 *
 * <p>A {@code viewIndex} indexes the route's views, and the views of a group share a keyspace. Bit
 * {@code i} of the mask selects feature {@code i} of the served generation, and no words select
 * all. A row has the tag of the generation and the selected features, in their order there. The
 * request's epoch is the newest that the client has seen; a node that is behind and cannot serve
 * the request renews its lease first. A row of length 0 does not exist. The reply is valid until
 * {@code leaseMicros} after the client sent the request. {@code serviceMicros} is the time since
 * the node took the request from its socket. Its highest bit says that a voter withheld the reply
 * until its rows were visible, so that this time is no sign of overload.
 *
 * <p>A reply whose status is not {@link #STATUS_OK} holds the wire number of an error code there,
 * the node's epoch, and UTF-8 text instead of rows. ROUTE_UNKNOWN asks the client to resolve the
 * route again. NOT_READER, LEASE_EXPIRED, OVERLOADED and UNAVAILABLE ask it to try another reader.
 */
public final class ReadFrames {
  public static final int REQUEST_ID_OFFSET = 1;

  public static final int REQUEST_ROUTE_OFFSET = 5;
  public static final int REQUEST_EPOCH_OFFSET = 13;
  public static final int REQUEST_FLAGS_OFFSET = 21;
  public static final int REQUEST_HEADER_BYTES = 22;

  /**
   * Asks a reader not to wait for rows that an uncommitted entry writes, and to give them {@link
   * #PENDING_ROW_LENGTH} instead.
   */
  public static final byte FLAG_SKIP_PENDING = 1;

  /** Marks a read that no model makes, and that so does not count as a use of its route. */
  public static final byte FLAG_DIAGNOSTIC = 2;

  /** Asks for the distinct data versions of the reply's rows. Those of a source only increase. */
  public static final byte FLAG_DATA_VERSIONS = 4;

  public static final int DATA_VERSION_BYTES = 2 * Integer.BYTES;

  /** The length of a skipped row, which has no bytes. */
  public static final int PENDING_ROW_LENGTH = -1;

  public static final int REPLY_STATUS_OFFSET = 5;
  public static final int REPLY_EPOCH_OFFSET = 6;
  public static final int REPLY_LEASE_OFFSET = 14;
  public static final int REPLY_CLUSTER_TIME_OFFSET = 18;
  public static final int REPLY_SERVICE_TIME_OFFSET = 26;
  public static final int REPLY_HEADER_BYTES = 30;

  private static final int WITHHELD_BIT = 1 << 31;

  public static final byte STATUS_OK = 0;

  /** The limit on keys times views in one request. */
  public static final int MAX_ROWS_PER_REQUEST = 1 << 16;

  /** The limit on the length of one reply. */
  public static final int MAX_REPLY_BYTES = 32 << 20;

  private ReadFrames() {}

  /**
   * Marks {@code reply} as withheld, and adds {@code withheldNanos} to its cluster time, which the
   * client would otherwise discard as outdated.
   */
  public static void markWithheld(byte[] reply, long withheldNanos) {
    long clusterMicros = LittleEndian.getLong(reply, REPLY_CLUSTER_TIME_OFFSET);
    LittleEndian.putLong(reply, REPLY_CLUSTER_TIME_OFFSET, clusterMicros + withheldNanos / 1000);
    int serviceMicros = LittleEndian.getInt(reply, REPLY_SERVICE_TIME_OFFSET);
    LittleEndian.putInt(reply, REPLY_SERVICE_TIME_OFFSET, serviceMicros | WITHHELD_BIT);
  }

  public static boolean isWithheld(byte[] frame, int offset) {
    return (LittleEndian.getInt(frame, offset + REPLY_SERVICE_TIME_OFFSET) & WITHHELD_BIT) != 0;
  }

  public static long getServiceNanos(byte[] frame, int offset) {
    return (LittleEndian.getInt(frame, offset + REPLY_SERVICE_TIME_OFFSET) & ~WITHHELD_BIT) * 1000L;
  }
}
