package dev.genlock.protocol.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.FrameType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The binary layout of the messages that a rollout causes. All processes of a machine handle them
 * at once, on their read loops, in code that has seldom run. See journal/mass-rollout.md.
 *
 * <pre>
 * resolve: u8 type, i64 requestId, i64 minimumEpoch, list of key
 * release: u8 type, i64 requestId, list of key
 * routes:  u8 type, i64 requestId, list of state
 * update:  u8 type, i64 0, text clusterId, i64 fromEpoch, i64 epoch, list of state
 * key:     text deployment, text manifestId
 * state:   key, i64 epoch, optional text activeManifestId, i64 routeId, list of view, list of i32,
 *          optional (u8 errorCode, text message), optional state, optional text activeModel,
 *          optional (i64 watchEpoch, i64 watchEndMicros), f64 logFraction
 * view:    i32 number, text fingerprint, i32 keyspaceId, i32 sourceId
 * </pre>
 *
 * <p>A list or a UTF-8 text starts with its i32 length, and an optional value with the byte 0 or 1.
 */
final class RouteFrames {
  /** Bounds the objects that one request decodes into. A connection may open fewer routes. */
  private static final int MAX_KEY_COUNT = 100_000;

  private ByteBuffer frame;

  private RouteFrames(byte type, long requestId) {
    frame = ClientFrames.startFrame(type, requestId, 1024);
  }

  static byte[] encodeResolve(long requestId, ClientRequest.ResolveRoutes request) {
    RouteFrames writer = new RouteFrames(FrameType.RESOLVE_ROUTES, requestId);
    writer.putLong(request.minimumEpoch());
    writer.putKeys(request.keys());
    return writer.toByteArray();
  }

  static byte[] encodeRelease(long requestId, ClientRequest.ReleaseRoutes request) {
    RouteFrames writer = new RouteFrames(FrameType.RELEASE_ROUTES, requestId);
    writer.putKeys(request.keys());
    return writer.toByteArray();
  }

  static byte[] encodeRoutes(long requestId, ClientReply.Routes reply) {
    RouteFrames writer = new RouteFrames(FrameType.ROUTES, requestId);
    writer.putStates(reply.routes());
    return writer.toByteArray();
  }

  /** Encodes an {@code update} that changes no topology and omits no routes. */
  static byte[] encodeUpdate(long requestId, ClientReply.Update update) {
    RouteFrames writer = new RouteFrames(FrameType.ROUTE_UPDATE, requestId);
    writer.putText(update.clusterId());
    writer.putLong(update.fromEpoch());
    writer.putLong(update.epoch());
    writer.putStates(update.routes());
    return writer.toByteArray();
  }

  static ClientRequest.ResolveRoutes decodeResolve(ByteBuffer frame) {
    long minimumEpoch = frame.getLong();
    return new ClientRequest.ResolveRoutes(readKeys(frame), minimumEpoch);
  }

  static ClientRequest.ReleaseRoutes decodeRelease(ByteBuffer frame) {
    return new ClientRequest.ReleaseRoutes(readKeys(frame));
  }

  static ClientReply.Routes decodeRoutes(ByteBuffer frame) {
    return new ClientReply.Routes(readStates(frame));
  }

  static ClientReply.Update decodeUpdate(ByteBuffer frame) {
    return ClientReply.Update.ofRoutes(
        readText(frame), frame.getLong(), frame.getLong(), readStates(frame));
  }

  private void putKeys(List<RouteKey> keys) {
    putInt(keys.size());
    for (RouteKey key : keys) {
      putKey(key);
    }
  }

  private static List<RouteKey> readKeys(ByteBuffer frame) {
    int count = readLength(frame);
    if (count > MAX_KEY_COUNT) {
      throw GenlockException.invalidArgument(
          "keys has %d elements; expected at most %d".formatted(count, MAX_KEY_COUNT));
    }
    List<RouteKey> keys = new ArrayList<>();
    while (keys.size() < count) {
      keys.add(readKey(frame));
    }
    return keys;
  }

  private void putKey(RouteKey key) {
    putText(key.deployment());
    putText(key.manifestId());
  }

  private static RouteKey readKey(ByteBuffer frame) {
    return new RouteKey(readText(frame), readText(frame));
  }

  private void putStates(List<RouteState> states) {
    putInt(states.size());
    for (RouteState state : states) {
      putState(state);
    }
  }

  private static List<RouteState> readStates(ByteBuffer frame) {
    List<RouteState> states = new ArrayList<>();
    for (int count = readLength(frame); count > 0; count--) {
      states.add(readState(frame));
    }
    return states;
  }

  private void putState(RouteState state) {
    putKey(state.key());
    putLong(state.epoch());
    putOptionalText(state.activeManifestId());
    putLong(state.routeId());
    putInt(state.views().size());
    for (RouteState.View view : state.views()) {
      putInt(view.number());
      putText(view.fingerprint());
      putInt(view.keyspaceId());
      putInt(view.sourceId());
    }
    putInt(state.requestViewNumbers().size());
    for (int number : state.requestViewNumbers()) {
      putInt(number);
    }
    putPresence(state.refusal());
    if (state.refusal() != null) {
      reserveBytes(1).put((byte) state.refusal().code().getWireNumber());
      putText(state.refusal().message());
    }
    putPresence(state.replacement());
    if (state.replacement() != null) {
      putState(state.replacement());
    }
    putOptionalText(state.activeModel());
    putPresence(state.watch());
    if (state.watch() != null) {
      putLong(state.watch().epoch());
      putLong(state.watch().endMicros());
    }
    putLong(Double.doubleToLongBits(state.logFraction()));
  }

  private static RouteState readState(ByteBuffer frame) {
    RouteKey key = readKey(frame);
    long epoch = frame.getLong();
    String activeManifestId = readOptionalText(frame);
    long routeId = frame.getLong();
    List<RouteState.View> views = new ArrayList<>();
    for (int count = readLength(frame); count > 0; count--) {
      views.add(
          new RouteState.View(frame.getInt(), readText(frame), frame.getInt(), frame.getInt()));
    }
    List<Integer> numbers = new ArrayList<>();
    for (int count = readLength(frame); count > 0; count--) {
      numbers.add(frame.getInt());
    }
    RouteState.Refusal refusal =
        frame.get() == 0
            ? null
            : new RouteState.Refusal(ErrorCode.fromWireNumber(frame.get()), readText(frame));
    RouteState replacement = frame.get() == 0 ? null : readState(frame);
    String activeModel = readOptionalText(frame);
    RouteState.Watch watch =
        frame.get() == 0 ? null : new RouteState.Watch(frame.getLong(), frame.getLong());
    return new RouteState(
        key,
        epoch,
        activeManifestId,
        routeId,
        views,
        numbers,
        refusal,
        replacement,
        activeModel,
        watch,
        frame.getDouble());
  }

  private void putOptionalText(@Nullable String text) {
    putPresence(text);
    if (text != null) {
      putText(text);
    }
  }

  private static @Nullable String readOptionalText(ByteBuffer frame) {
    return frame.get() == 0 ? null : readText(frame);
  }

  private void putText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
  }

  private static String readText(ByteBuffer frame) {
    int length = readLength(frame);
    String text = new String(frame.array(), frame.arrayOffset() + frame.position(), length, UTF_8);
    frame.position(frame.position() + length);
    return text;
  }

  /** Returns the length of a text or list, each of whose elements takes at least one byte. */
  static int readLength(ByteBuffer frame) {
    int length = frame.getInt();
    if (length < 0 || length > frame.remaining()) {
      throw GenlockException.invalidArgument(
          "a length is %d, but %d bytes follow it".formatted(length, frame.remaining()));
    }
    return length;
  }

  private void putPresence(@Nullable Object value) {
    reserveBytes(1).put((byte) (value == null ? 0 : 1));
  }

  private void putInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  private void putLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (frame.remaining() < byteCount) {
      frame =
          ByteBuffer.allocate(2 * frame.capacity() + byteCount)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(frame.flip());
    }
    return frame;
  }

  private byte[] toByteArray() {
    return Arrays.copyOf(frame.array(), frame.position());
  }
}
