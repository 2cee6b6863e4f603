package dev.genlock.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SurrogateEncodingTest {
  private static final String EMOJI = Character.toString(0x1F600);
  private static final String LONE_SURROGATE = EMOJI.substring(0, 1);
  private static final String REPLACEMENT = Character.toString(0xFFFD);

  @Test
  void quotedValueHasNoLoneSurrogate() {
    assertThat(GenlockException.formatValue("a".repeat(79) + EMOJI + "b"))
        .isEqualTo('"' + "a".repeat(79) + " ...\"");
    assertThat(GenlockException.formatValue(EMOJI + LONE_SURROGATE)).isEqualTo('"' + EMOJI + " \"");
  }

  @Test
  void stateWithALoneSurrogateIsEncoded() {
    String longText = "a" + EMOJI.repeat(10_000);
    byte[] bytes =
        MessageCodec.encodeVersioned((byte) 1, Map.of("reason", longText + LONE_SURROGATE));
    Object decoded = MessageCodec.decodeVersioned((byte) 1, bytes, Map.class);
    assertThat(decoded).isEqualTo(Map.of("reason", longText + REPLACEMENT));
  }

  @Test
  void refusalOfAStoreNodeWithALoneSurrogateIsEncoded() {
    byte[] frame =
        ClientFrames.encodeReply(
            new ClientReply(
                1, new ClientReply.Failure(ErrorCode.NOT_FOUND, LONE_SURROGATE + "...", 1)));
    assertThat(ClientFrames.decodeReply(frame, 0, frame.length).body())
        .isEqualTo(new ClientReply.Failure(ErrorCode.NOT_FOUND, REPLACEMENT + "...", 1));
  }

  @Test
  void refusalOfTheRegistryWithALoneSurrogateIsEncoded() {
    byte[] bytes = AdminCodec.encodeFailure(ErrorCode.NOT_FOUND, LONE_SURROGATE + "...");
    assertThatThrownBy(() -> AdminCodec.decodeReply(new AdminRequest.GetNodes(), bytes))
        .hasMessage(REPLACEMENT + "...");
  }

  @Test
  void requestWithALoneSurrogateIsRefusedAndNotAltered() {
    assertThatThrownBy(
            () ->
                AdminCodec.encodeRequest(
                    new AdminRequest.OpenWriter("stats", 1, LONE_SURROGATE), AdminOptions.DEFAULT))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("invalid text");
  }
}
