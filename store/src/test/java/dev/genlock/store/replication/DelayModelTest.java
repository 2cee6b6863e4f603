package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.replication.DelayModel.Mutation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class DelayModelTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.model.seeds", 400);

  @Test
  void rowIsLinearizable() {
    long delayedReadCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      DelayModel model = new DelayModel(seed, Mutation.NONE);
      assertThat(model.violation).as("seed %d", seed).isNull();
      delayedReadCount += model.delayedReadCount;
    }
    assertThat(delayedReadCount).isGreaterThan(1_000L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void everyRuleIsNeeded(Mutation mutation) {
    assertThat(
            IntStream.range(0, SEED_COUNT)
                .filter(seed -> new DelayModel(seed, mutation).violation != null)
                .findFirst())
        .isPresent();
  }
}
