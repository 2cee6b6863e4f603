package dev.genlock.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.DelegateModel.Mutation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DelegateModelTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.model.seeds", 1000);
  private static final int MAX_MUTATION_SEED_COUNT = 20_000;

  @Test
  void noLeaseOutlivesItsFence() {
    int majorityExtensionCount = 0;
    int minorityConfirmationCount = 0;
    int earlyFenceCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      DelegateModel model = new DelegateModel(seed, Mutation.NONE);
      assertThat(model.run()).as("seed %d", seed).isNull();
      majorityExtensionCount += model.majorityExtensionCount;
      minorityConfirmationCount += model.minorityConfirmationCount;
      earlyFenceCount += model.earlyFenceCount;
    }
    assertThat(majorityExtensionCount).isGreaterThan(SEED_COUNT);
    assertThat(minorityConfirmationCount).isGreaterThan(SEED_COUNT);
    assertThat(earlyFenceCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void everyRuleIsNecessary(Mutation mutation) {
    assertThat(
            LongStream.range(0, MAX_MUTATION_SEED_COUNT)
                .filter(seed -> new DelegateModel(seed, mutation).run() != null)
                .findFirst())
        .isPresent();
  }
}
