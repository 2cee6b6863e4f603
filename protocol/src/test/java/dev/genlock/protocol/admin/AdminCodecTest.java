package dev.genlock.protocol.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdminCodecTest {
  @Test
  void requestsOfEveryKindSurviveEncoding() {
    AdminOptions options = new AdminOptions("key", "ops", true, 7L);
    for (AdminRequest<?> request :
        List.of(
            new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", "views: []"))),
            AdminRequest.GetStatus.ALL,
            new AdminRequest.GetNodes(),
            new AdminRequest.StopView("prep", 2, true),
            new AdminRequest.DrainNode("store-1", false),
            new AdminRequest.Rollback(List.of("eta"), null, null, true),
            new AdminRequest.SealLoad(
                "stats", 1, 5, 5, null, Instant.parse("2027-01-07T12:00:00.000001Z"), true))) {
      assertEquals(
          new AdminEnvelope(request, options),
          AdminCodec.decodeRequest(AdminCodec.encodeRequest(request, options)));
    }
  }

  @Test
  void replyIsDecodedAsTheTypeThatItsRequestNames() {
    WriterReply reply = new WriterReply(4, 4, Map.of("orders-0", 12L), null);
    assertEquals(
        reply,
        AdminCodec.decodeReply(
            new AdminRequest.OpenWriter("stats", 1, "flink"), AdminCodec.encodeReply(reply)));
  }

  @Test
  void failureIsThrownWithItsMessage() {
    byte[] bytes = AdminCodec.encodeFailure(ErrorCode.UNAVAILABLE, "shard 3 has no primary");
    GenlockException failure =
        assertThrows(
            GenlockException.class,
            () -> AdminCodec.decodeReply(new AdminRequest.GetNodes(), bytes));
    assertEquals("shard 3 has no primary", failure.getMessage());
  }

  @Test
  void unknownFormatIsRefused() {
    assertThrows(GenlockException.class, () -> AdminCodec.decodeRequest(new byte[] {9, 0}));
    assertThrows(GenlockException.class, () -> AdminCodec.decodeRequest(new byte[0]));
  }
}
