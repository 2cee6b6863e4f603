package dev.genlock.protocol.admin;

/**
 * A lower bound on the created times of a stream: each record of {@code partition} from {@code
 * position} on has at least {@code baseMicros} plus its own position.
 */
public record CreatedTimeBase(String partition, long position, long baseMicros) {
  /** A negative base bounds nothing, and serves as a marker. This is the number of one kind. */
  public static final int UNSAVED_MARKER_NUMBER = 4;

  /** Returns the marker that rows after {@code position} may be saved without their bases. */
  public static CreatedTimeBase createUnsavedMarker(String partition, long position) {
    return new CreatedTimeBase(partition, position, -UNSAVED_MARKER_NUMBER);
  }
}
