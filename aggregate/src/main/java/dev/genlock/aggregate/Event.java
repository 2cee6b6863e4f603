package dev.genlock.aggregate;

/**
 * One event as one accumulator sees it: its time, its id and its input. The caller refills one
 * instance for every event. Byte ranges are borrowed, and the library copies what it retains.
 *
 * <p>The input's setter must match the accumulator's input type. Nothing checks that.
 */
public final class Event {
  private static final Event[] NO_LANES = {};

  /** The event of each lane, for a {@link CompositeKernel}. */
  Event[] lanes = NO_LANES;

  long timeMicros;
  final Value id = new Value();
  final Value input = new Value();
  boolean isSkipped;

  /** A numeric input as a float64, 0 for other inputs, and NaN if the expression failed. */
  double number;

  /** Sets the event time and an integer id. */
  public Event setIdentity(long timeMicros, long id) {
    this.timeMicros = timeMicros;
    this.id.setCode(id);
    return this;
  }

  /** Sets the event time and a string or bytes id. */
  public Event setIdentity(long timeMicros, byte[] id, int offset, int length) {
    this.timeMicros = timeMicros;
    this.id.setBytes(id, offset, length);
    return this;
  }

  /** Sets an integer, a timestamp or a bool (0 or 1); any value for a count without expression. */
  public Event setLong(long value) {
    input.setCode(value);
    return setNumber((double) value);
  }

  /** Sets a float64, or a widened float32. */
  public Event setDouble(double value) {
    input.setCode(Value.encodeDouble(value));
    return setNumber(value);
  }

  /** Sets a string as UTF-8, bytes, or a list in any canonical encoding. */
  public Event setBytes(byte[] value, int offset, int length) {
    input.setBytes(value, offset, length);
    return setNumber(0);
  }

  /** States that the input is null, or that the filter is false or null. */
  public Event setSkipped() {
    isSkipped = true;
    return this;
  }

  /** States that the expression or the filter failed. */
  public Event setFailed() {
    return setNumber(Double.NaN);
  }

  public long getTimeMicros() {
    return timeMicros;
  }

  /** Compares by event time, then by id: signed for integers, and otherwise by unsigned bytes. */
  public int compareOrder(Event other) {
    return timeMicros != other.timeMicros
        ? Long.compare(timeMicros, other.timeMicros)
        : id.compareTo(other.id);
  }

  /** Returns whether the two events, which have one identity, affect an aggregate equally. */
  boolean hasSameInput(Event other) {
    for (int lane = 0; lane < lanes.length; lane++) {
      if (!lanes[lane].hasSameInput(other.lanes[lane])) {
        return false;
      }
    }
    if (isSkipped || other.isSkipped) {
      return isSkipped == other.isSkipped;
    }
    boolean isFailed = Double.isNaN(number);
    return isFailed == Double.isNaN(other.number) && (isFailed || input.equals(other.input));
  }

  Event setIdentity(EventRows.Row row) {
    return setIdentity(row.getTimeMicros(), row.getBuffer(), row.getIdOffset(), row.getIdLength());
  }

  Event setLanes(Event[] newLanes) {
    lanes = newLanes;
    return this;
  }

  /** Makes this event equal to {@code source}, whose bytes and lanes it borrows. */
  void borrowFrom(Event source) {
    timeMicros = source.timeMicros;
    id.borrowFrom(source.id);
    input.borrowFrom(source.input);
    isSkipped = source.isSkipped;
    number = source.number;
    lanes = source.lanes;
  }

  void copyIdentityFrom(Event source) {
    timeMicros = source.timeMicros;
    id.copyFrom(source.id);
  }

  private Event setNumber(double value) {
    number = value;
    isSkipped = false;
    return this;
  }
}
