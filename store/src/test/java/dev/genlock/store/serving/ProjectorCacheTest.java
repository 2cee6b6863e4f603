package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProjectorCacheTest {
  private static final int FEATURE_COUNT = 100;

  @Test
  void findsOnlyTheProjectorOfTheSameViewAndMask() {
    ViewTransform transform = compileView();
    ProjectorCache cache = new ProjectorCache();
    SplittableRandom random = new SplittableRandom(1);
    Map<List<?>, ViewProjector> added = new HashMap<>();
    int hitCount = 0;
    for (int i = 0; i < 20_000; i++) {
      int viewId = random.nextInt(8);
      int wordCount = random.nextInt(3);
      BitSet features = new BitSet();
      for (int word = 0; word < wordCount; word++) {
        features.set(Long.SIZE * word + random.nextInt(word == 0 ? 3 : 36));
      }
      byte[] mask = Arrays.copyOf(features.toByteArray(), Long.BYTES * wordCount);
      List<?> key = List.of(viewId, features);
      ViewProjector found = cache.findProjector(viewId, mask, 0, wordCount);
      if (found == null) {
        added.put(key, cache.addProjector(viewId, transform, mask, 0, wordCount));
      } else {
        assertThat(found).isSameAs(added.get(key));
        hitCount++;
      }
    }
    assertThat(hitCount).isEqualTo(20_000 - added.size());
  }

  private static ViewTransform compileView() {
    List<ColumnDefinition> columns = List.of(ColumnDefinition.of("x", ValueType.INT32));
    SourceDefinition source =
        new SourceDefinition(
            "s", List.of(), "time", null, columns, InitialLoad.NONE, null, null, null);
    List<FeatureDefinition> features =
        IntStream.range(0, FEATURE_COUNT)
            .mapToObj(index -> FeatureDefinition.of("f" + index, ValueType.INT32, "x"))
            .toList();
    return ViewTransform.compile(new ViewDefinition("v", source, features, null, null, null));
  }
}
