package dev.genlock.protocol.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.MessageCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ClientFramesTest {
  private static final long[] VALUES = {
    -1,
    0,
    23,
    24,
    255,
    256,
    65_535,
    65_536,
    Integer.MAX_VALUE,
    1L << 31,
    (1L << 32) - 1,
    1L << 32,
    Long.MAX_VALUE
  };

  @Test
  void framesEqualThoseOfTheGeneralCodecAtEveryIntegerWidth() {
    for (long value : VALUES) {
      for (Object message : createMessages(value, Math.floorMod(value, 70_000))) {
        byte[] frame =
            message instanceof ClientRequest request
                ? ClientFrames.encodeRequest(request)
                : ClientFrames.encodeReply((ClientReply) message);
        assertThat(frame).as("%s", message).isEqualTo(MessageCodec.encodeFrame(message));
        assertDecodersAgree(frame, message);
      }
    }
  }

  @Test
  void changedOrTruncatedFrameDecodesAsInTheGeneralCodec() {
    for (long value : new long[] {3, Integer.MAX_VALUE, Long.MAX_VALUE - Integer.MAX_VALUE - 1}) {
      for (Object message : createMessages(value, 5)) {
        byte[] frame = MessageCodec.encodeFrame(message);
        for (int offset = 0; offset < frame.length; offset++) {
          for (int bit = 0; bit < Byte.SIZE; bit++) {
            byte[] changed = frame.clone();
            changed[offset] ^= (byte) (1 << bit);
            assertDecodersAgree(changed, message);
          }
          assertDecodersAgree(Arrays.copyOf(frame, offset + 2), message);
        }
      }
    }
  }

  @Test
  void templateMatchesFramesOfTheGeneralCodec() {
    FrameTemplate template =
        new FrameTemplate(
            new ClientReply(
                FrameTemplate.FIELD,
                new ClientReply.Admin(FrameTemplate.TEXT_FIELD.getBytes(UTF_8))));
    byte[] frame =
        MessageCodec.encodeFrame(new ClientReply(300, new ClientReply.Admin(new byte[] {7, 8})));

    assertThat(template.matchFrame(frame, 0, frame.length))
        .usingRecursiveComparison()
        .isEqualTo(new FrameTemplate.Match(new long[] {300, 2}, new byte[][] {{7, 8}}));
  }

  private static List<Object> createMessages(long value, int rowByteCount) {
    byte[] rows = new byte[rowByteCount];
    new SplittableRandom(value).nextBytes(rows);
    List<Object> messages = new ArrayList<>();
    for (ClientRequest.WriteKind kind : ClientRequest.WriteKind.values()) {
      ClientRequest.Writer writer =
          kind == ClientRequest.WriteKind.SESSION ? new ClientRequest.Writer("job", 1) : null;
      messages.add(
          new ClientRequest(
              value ^ 1, new ClientRequest.Write((int) value, value ^ 2, kind, writer, rows)));
    }
    messages.add(new ClientRequest(value, new ClientRequest.Ping()));
    messages.add(new ClientReply(value, new ClientReply.Done()));
    messages.add(new ClientReply(value, new ClientReply.Pong(value ^ 1, value ^ 2, value ^ 3)));
    return messages;
  }

  private static void assertDecodersAgree(byte[] frame, Object message) {
    int length = frame.length;
    byte[] buffer = new byte[3 + length];
    System.arraycopy(frame, 0, buffer, 3, length);
    if (message instanceof ClientRequest) {
      assertThat(describeResult(() -> ClientFrames.decodeRequest(buffer, 3, length)))
          .isEqualTo(
              describeResult(
                  () ->
                      MessageCodec.decodeRequest(
                          FrameType.MESSAGE, buffer, 3, length, ClientRequest.class)));
    } else {
      assertThat(describeResult(() -> ClientFrames.decodeReply(buffer, 3, length)))
          .isEqualTo(
              describeResult(() -> MessageCodec.decodeFrame(buffer, 3, length, ClientReply.class)));
    }
  }

  private static String describeResult(Supplier<Object> decode) {
    try {
      return HexFormat.of().formatHex(MessageCodec.encodeFrame(decode.get()));
    } catch (GenlockException e) {
      return e.getCode().name();
    }
  }
}
