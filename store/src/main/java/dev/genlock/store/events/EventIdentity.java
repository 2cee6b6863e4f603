package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import java.util.Arrays;

/** A position among the events of one key: by time, and then by the unsigned bytes of the id. */
sealed class EventIdentity implements Comparable<EventIdentity> permits EventChange {
  static final EventIdentity MIN = new EventIdentity(Long.MIN_VALUE, new byte[0]);
  static final EventIdentity MAX = new EventIdentity(Long.MAX_VALUE, new byte[0]);

  final long timeMicros;
  final byte[] id;
  final int idOffset;
  final int idLength;

  EventIdentity(long timeMicros, byte[] id) {
    this(timeMicros, id, 0, id.length);
  }

  EventIdentity(long timeMicros, byte[] id, int idOffset, int idLength) {
    this.timeMicros = timeMicros;
    this.id = id;
    this.idOffset = idOffset;
    this.idLength = idLength;
  }

  /** Returns the identity in an {@link EventKey}, which is valid until {@code key} changes. */
  static EventIdentity borrow(byte[] key, int offset, int length) {
    return new EventIdentity(
        EventKey.getTimeMicros(key, offset, length),
        key,
        EventKey.getIdOffset(key, offset, length),
        EventKey.getIdLength(key, offset, length));
  }

  final int compareTo(long otherMicros, byte[] otherId, int offset, int length) {
    return timeMicros != otherMicros
        ? Long.compare(timeMicros, otherMicros)
        : Arrays.compareUnsigned(
            id, idOffset, idOffset + idLength, otherId, offset, offset + length);
  }

  @Override
  public final int compareTo(EventIdentity other) {
    return compareTo(other.timeMicros, other.id, other.idOffset, other.idLength);
  }
}
