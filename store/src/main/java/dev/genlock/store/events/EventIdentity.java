package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import java.util.Arrays;

/** A position among the events of one key: by time, and then by the unsigned bytes of the id. */
final class EventIdentity implements Comparable<EventIdentity> {
  static final EventIdentity MIN = new EventIdentity(Long.MIN_VALUE, new byte[0]);
  static final EventIdentity MAX = new EventIdentity(Long.MAX_VALUE, new byte[0]);

  final long timeMicros;
  private final byte[] id;

  EventIdentity(long timeMicros, byte[] id) {
    this.timeMicros = timeMicros;
    this.id = id;
  }

  static EventIdentity read(byte[] key, int offset, int length) {
    int idOffset = EventKey.getIdOffset(key, offset, length);
    return new EventIdentity(
        EventKey.getTimeMicros(key, offset, length),
        Arrays.copyOfRange(key, idOffset, idOffset + EventKey.getIdLength(key, offset, length)));
  }

  int compareTo(long otherMicros, byte[] otherId, int offset, int length) {
    return timeMicros != otherMicros
        ? Long.compare(timeMicros, otherMicros)
        : Arrays.compareUnsigned(id, 0, id.length, otherId, offset, offset + length);
  }

  @Override
  public int compareTo(EventIdentity other) {
    return compareTo(other.timeMicros, other.id, 0, other.id.length);
  }
}
