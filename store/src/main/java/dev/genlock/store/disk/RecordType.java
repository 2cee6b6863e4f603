package dev.genlock.store.disk;

/** The kinds of record in all files, with their fixed numbers. */
enum RecordType {
  /** In the log: a shard's entry, which discards the shard's entries at or after its index. */
  ENTRY(1),

  /** In the log: names a shard's current checkpoint file, which is already durable. */
  CHECKPOINT(2),

  /** In the log: deletes a shard. */
  DELETE(3),

  /** In a checkpoint file: the header or a chunk. */
  CHUNK(4),
  /** In the log: a copy of a shard's entry, without effect until a {@link #MOVE} follows. */
  COPY(5),
  /** In the log: the copies from its index on replace their entries. The payload is their count. */
  MOVE(6);

  private static final RecordType[] TYPES = values();

  final byte number;

  RecordType(int number) {
    this.number = (byte) number;
  }

  static RecordType fromNumber(byte number) {
    for (RecordType type : TYPES) {
      if (type.number == number) {
        return type;
      }
    }
    throw new IllegalArgumentException("unknown record type " + number);
  }
}
