package dev.genlock.protocol.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.ClientRequest.Write;
import dev.genlock.protocol.serving.ClientRequest.WriteKind;
import dev.genlock.protocol.serving.ClientRequest.Writer;
import dev.genlock.protocol.transport.FrameType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientFramesTest {
  private static final int KIND_OFFSET = 29;
  private static final int NAME_LENGTH_OFFSET = 31;
  private static final int NAME_OFFSET = 35;
  private static final ClientRequest SESSION_WRITE =
      new ClientRequest(
          1, new Write(2, 3, 4, WriteKind.SESSION, new Writer("j", 5), true, new byte[] {6, 7}));

  @Test
  void writeAndItsReplyHaveTheDocumentedLayout() {
    assertThat(HexFormat.of().formatHex(ClientFrames.encodeRequest(SESSION_WRITE)))
        .isEqualTo(
            "05 0100000000000000 02000000 0300000000000000 0400000000000000 03 01 01000000 6a"
                    .replace(" ", "")
                + "0500000000000000"
                + "0607");
    assertThat(
            ClientFrames.encodeReply(
                new ClientReply(
                    1,
                    new ClientReply.Written(
                        BitSet.valueOf(new long[] {1 << 9}), new ClientReply.NextRound(3, 4)))))
        .asHexString()
        .isEqualTo("06" + "0100000000000000" + "03000000" + "04000000" + "0002");
    assertThat(WriteKind.values())
        .extracting(kind -> kind + "=" + kind.getWireNumber())
        .containsExactly("PUSH=1", "LOAD=2", "SESSION=3", "OVERWRITE=4", "REPLACE=5", "RESTORE=6");
  }

  @Test
  void binaryMessagesDecodeToWhatWasEncoded() {
    for (long value : new long[] {Long.MIN_VALUE, -1, 0, 300, Long.MAX_VALUE}) {
      assertRoundTrip(new ClientRequest(value, new ClientRequest.Ping()));
      for (WriteKind kind : WriteKind.values()) {
        Writer writer = kind == WriteKind.SESSION ? new Writer("café", value ^ 3) : null;
        byte[] rows = new byte[Math.floorMod(value, 1000)];
        Arrays.fill(rows, (byte) 7);
        assertRoundTrip(
            new ClientRequest(
                value,
                new Write((int) value, value ^ 1, value ^ 2, kind, writer, value % 2 == 0, rows)));
      }
      for (ClientReply.Body body :
          List.of(
              new ClientReply.Written(
                  BitSet.valueOf(new long[] {value}), new ClientReply.NextRound((int) value, 7)),
              new ClientReply.Pong(value ^ 1, value ^ 2, value ^ 3, value ^ 4),
              new ClientReply.Done())) {
        byte[] frame = ClientFrames.encodeReply(new ClientReply(value, body));
        assertThat(ClientFrames.decodeReply(addPadding(frame), 3, frame.length))
            .isEqualTo(new ClientReply(value, body));
      }
    }
  }

  @Test
  void routeMessagesDecodeToWhatWasEncoded() {
    RouteKey key = new RouteKey("café", "m".repeat(5000));
    List<RouteState.View> views =
        List.of(new RouteState.View(1, "f", 2), new RouteState.View(3, "", 4));
    RouteState active =
        new RouteState(
            key,
            5,
            null,
            -6,
            views,
            List.of(7, 8),
            null,
            null,
            "v2",
            new RouteState.Watch(4, 10),
            0.25);
    RouteState.Refusal refusal = new RouteState.Refusal(ErrorCode.MANIFEST_NOT_ADMITTED, "revoked");
    List<RouteState> states =
        List.of(new RouteState(key, 9, "a", 0, List.of(), refusal).withReplacement(active), active);

    assertRoundTrip(new ClientRequest(1, new ClientRequest.ResolveRoutes(List.of(key, key), 2)));
    assertRoundTrip(new ClientRequest(1, new ClientRequest.ReleaseRoutes(List.of(key))));
    for (ClientReply.Body body :
        List.of(new ClientReply.Routes(states), ClientReply.Update.ofRoutes("c", 1, 2, states))) {
      byte[] frame = ClientFrames.encodeReply(new ClientReply(4, body));
      assertThat(frame[0]).isNotEqualTo(FrameType.MESSAGE);
      assertThat(ClientFrames.decodeReply(addPadding(frame), 3, frame.length))
          .isEqualTo(new ClientReply(4, body));
    }
  }

  @Test
  void malformedRouteRequestsAreRefused() {
    RouteKey key = new RouteKey("eta", "m");
    byte[] frame = encodeRelease(List.of(key));
    for (int length = 1; length < frame.length; length++) {
      assertRefused(Arrays.copyOf(frame, length), "bytes");
    }
    assertRefused(replaceByte(frame, 12, 0x80), "a length is -");
    assertRefused(replaceByte(frame, 0, FrameType.ROUTES), "no request has frame type 11");
    assertRefused(encodeRelease(Collections.nCopies(100_001, key)), "keys has 100001 elements");
  }

  private static byte[] encodeRelease(List<RouteKey> keys) {
    return ClientFrames.encodeRequest(new ClientRequest(1, new ClientRequest.ReleaseRoutes(keys)));
  }

  @Test
  void malformedFramesAreRefused() {
    byte[] write = ClientFrames.encodeRequest(SESSION_WRITE);
    for (int length = 1; length < write.length - 2; length++) {
      assertRefused(Arrays.copyOf(write, length), "bytes");
    }
    assertRefused(replaceByte(write, KIND_OFFSET, 9), "unknown write kind 9");
    assertRefused(replaceByte(write, NAME_LENGTH_OFFSET, 99), "writerNameLength is 99");
    assertRefused(replaceByte(write, NAME_OFFSET, 0xFF), "UTF-8");
    byte[] ping = ClientFrames.encodeRequest(new ClientRequest(1, new ClientRequest.Ping()));
    assertRefused(Arrays.copyOf(ping, ping.length + 1), "cannot have 10 bytes");
  }

  private static void assertRoundTrip(ClientRequest request) {
    byte[] frame = ClientFrames.encodeRequest(request);
    assertThat(ClientFrames.decodeRequest(addPadding(frame), 3, frame.length))
        .usingRecursiveComparison()
        .isEqualTo(request);
  }

  private static void assertRefused(byte[] frame, String message) {
    assertThatThrownBy(() -> ClientFrames.decodeRequest(addPadding(frame), 3, frame.length))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining(message);
  }

  private static byte[] addPadding(byte[] frame) {
    byte[] buffer = new byte[3 + frame.length + 50];
    System.arraycopy(frame, 0, buffer, 3, frame.length);
    return buffer;
  }

  private static byte[] replaceByte(byte[] frame, int offset, int value) {
    byte[] changed = frame.clone();
    changed[offset] = (byte) value;
    return changed;
  }
}
