package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreAccessTest {
  @Test
  void restoredRowsNeedTheAdminRole() {
    Principal writer = new Principal("job", List.of("writer:stats@1"));
    checkWrite(writer, ClientRequest.WriteKind.PUSH);
    checkWrite(Principal.TRUSTED, ClientRequest.WriteKind.RESTORE);

    assertThatThrownBy(() -> checkWrite(writer, ClientRequest.WriteKind.RESTORE))
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
  }

  private static void checkWrite(Principal principal, ClientRequest.WriteKind kind) {
    AccessRules.checkRequest(
        principal,
        new ClientRequest.Write(0, 0, 0, kind, null, false, new byte[0]),
        ClusterImage.EMPTY);
  }
}
