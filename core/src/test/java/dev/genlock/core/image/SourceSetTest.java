package dev.genlock.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSetTest {
  @Test
  void encodingKeepsEverySet() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      SourceSet set = SourceSet.of(random.ints(round % 20, 1, 2 << (round % 29)));
      assertThat(SourceSet.decode(set.encode())).isEqualTo(set).isNotEqualTo(SourceSet.ALL);
    }
    assertThat(SourceSet.decode(SourceSet.ALL.encode())).isEqualTo(SourceSet.ALL);
  }

  @Test
  void noListOfSourcesCoversAll() {
    SourceSet some = SourceSet.of(IntStream.of(3, 1));

    assertThat(some.containsAll(SourceSet.ALL)).isFalse();
    assertThat(SourceSet.ALL.containsAll(some)).isTrue();
    assertThat(some.intersect(SourceSet.ALL)).isEqualTo(some);
    assertThat(some.unite(SourceSet.ALL)).isEqualTo(SourceSet.ALL);
    assertThat(some.unite(SourceSet.of(IntStream.of(2))))
        .isEqualTo(SourceSet.of(IntStream.rangeClosed(1, 3)));
  }
}
