package dev.genlock.protocol.transport;

/** The first byte of a frame. */
public final class FrameType {
  /** A record encoded by {@code MessageCodec}. */
  public static final byte MESSAGE = 1;

  public static final byte READ_REQUEST = 2;
  public static final byte READ_REPLY = 3;

  /** A batch of replication messages between store nodes. */
  public static final byte REPLICATION = 4;

  public static final byte WRITE_REQUEST = 5;
  public static final byte WRITE_REPLY = 6;
  public static final byte PING = 7;
  public static final byte PONG = 8;
  public static final byte RESOLVE_ROUTES = 9;
  public static final byte RELEASE_ROUTES = 10;
  public static final byte ROUTES = 11;
  public static final byte ROUTE_UPDATE = 12;
  public static final byte DONE = 13;

  /** A clock reading between registry nodes. */
  public static final byte REGISTRY_CLOCK = 16;

  /** The consensus identity and log position of a registry node. */
  public static final byte REGISTRY_MEMBER = 17;

  private FrameType() {}
}
