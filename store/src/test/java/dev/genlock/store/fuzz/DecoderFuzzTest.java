package dev.genlock.store.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DecoderFuzzTest {
  private static final int MUTATION_COUNT = 4000;

  @Test
  void mutatedInputsAreDecodedOrRefused() {
    Random random = new Random(1);
    for (byte[] valid : DecoderFuzzTarget.createValidInputs()) {
      assertThat(DecoderFuzzTarget.isAccepted(valid)).isTrue();
      int refusedCount = 0;
      for (int i = 0; i < MUTATION_COUNT; i++) {
        byte[] input =
            Arrays.copyOf(valid, i % 4 == 0 ? 2 + random.nextInt(valid.length) : valid.length);
        for (int changeCount = 1 + random.nextInt(3); changeCount > 0; changeCount--) {
          input[1 + random.nextInt(input.length - 1)] = (byte) random.nextInt();
        }
        refusedCount += DecoderFuzzTarget.isAccepted(input) ? 0 : 1;
      }
      assertThat(refusedCount).isPositive();
    }
  }

  @Test
  void requestWithNullInARequiredFieldIsRefused() {
    byte[] request =
        AdminCodec.encodeRequest(
            new AdminRequest.CreateManifest(Arrays.asList("a@1:b", null), false),
            AdminOptions.DEFAULT);
    assertThatThrownBy(() -> AdminCodec.decodeRequest(request))
        .hasMessageContaining("features is missing or contains null");
  }

  @Test
  void requestWithOverAMillionValuesIsRefused() {
    byte[] request =
        AdminCodec.encodeRequest(
            new AdminRequest.CreateManifest(Collections.nCopies(1_000_001, ""), false),
            AdminOptions.DEFAULT);
    assertThatThrownBy(() -> AdminCodec.decodeRequest(request))
        .isInstanceOf(GenlockException.class)
        .hasMessageContaining("1000000");
  }
}
