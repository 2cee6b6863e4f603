package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  @Test
  void asksForFewerEntriesIfTheReplyIsTooLarge() {
    HistoryCheck check = new HistoryCheck(new RegistryPosition(null, 10, 1), 1);
    byte[] failure = AdminCodec.encodeFailure(ErrorCode.LIMIT_EXCEEDED, "too large");
    check.createRequest(1);
    check.createRequest(2);

    for (long requestId = 1; requestId <= 2; requestId++) {
      assertThat(check.evaluateReply(new RegistryMessage.AdminResult(requestId, failure)))
          .isEqualTo(HistoryCheck.Result.PENDING);
    }

    assertThat(AdminCodec.decodeRequest(check.createRequest(3).request()).request())
        .isEqualTo(new AdminRequest.GetHistory(null, 128));
  }
}
