package dev.genlock.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.protocol.transport.FrameType;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final byte FORMAT = FrameType.MESSAGE;

  record Older(String name) {}

  record Newer(String name, long timeToLive) {}

  @Test
  void onlyAReplyToAClientMayHaveUnknownFields() {
    byte[] bytes = MessageCodec.encodeVersioned(FORMAT, new Newer("a", 5));

    assertThat(MessageCodec.decodeReply(FORMAT, bytes, 0, bytes.length, Older.class))
        .isEqualTo(new Older("a"));
    for (ThrowingCallable decode :
        List.<ThrowingCallable>of(
            () -> MessageCodec.decode(MessageCodec.encode(new Newer("a", 5)), Older.class),
            () -> MessageCodec.decodeVersioned(FORMAT, bytes, Older.class),
            () -> MessageCodec.decodeFrame(bytes, 0, bytes.length, Older.class),
            () -> MessageCodec.decodeRequest(FORMAT, bytes, 0, bytes.length, Older.class))) {
      assertThatThrownBy(decode).hasMessageContainingAll("does not know the field", "timeToLive");
    }
  }

  @Test
  void storedRecordMayHaveAnOlderFormatButNoNewerOne() {
    byte[] bytes = MessageCodec.encodeVersioned((byte) 2, new Older("a"));

    assertThat(MessageCodec.decodeVersioned((byte) 3, bytes, Newer.class))
        .isEqualTo(new Newer("a", 0));
    assertThatThrownBy(() -> MessageCodec.decodeVersioned((byte) 1, bytes, Older.class))
        .hasMessage("Older has format 2; this release reads formats up to 1");
  }
}
