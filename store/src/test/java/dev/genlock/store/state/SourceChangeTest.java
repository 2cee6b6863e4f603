package dev.genlock.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.genlock.core.image.SourceSet;
import dev.genlock.store.table.TableMemory;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All members of all cells change their sources together, on the loops that renew closures. */
class SourceChangeTest {
  private static final int SOURCE_COUNT = 2000;
  private static final long COMPLETED_EPOCH = 7;
  private static final SourceSet EVEN_SOURCES =
      SourceSet.of(IntStream.rangeClosed(1, SOURCE_COUNT).filter(id -> id % 2 == 0));

  @AutoClose private final TableMemory memory = new TableMemory();
  private final ShardState state = new ShardState(1, memory, null, new SplittableRandom(1), false);

  @Test
  void droppingAndAddingSourcesAllocatesInProportionToTheirCount() {
    List<CheckpointHeader.View> views =
        IntStream.rangeClosed(1, SOURCE_COUNT)
            .mapToObj(id -> new CheckpointHeader.View(SOURCE_COUNT + id, id, 0, COMPLETED_EPOCH))
            .toList();
    state.restore(new CheckpointHeader(1, 0, 0, List.of(), views, 0, 0, 0));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    state.setSources(EVEN_SOURCES, EVEN_SOURCES);
    assertReadableSources(EVEN_SOURCES);
    state.setSources(SourceSet.ALL, EVEN_SOURCES);
    assertReadableSources(EVEN_SOURCES);
    state.setSources(SourceSet.ALL, SourceSet.ALL);
    assertReadableSources(SourceSet.ALL);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(SOURCE_COUNT * 16_000L);
  }

  private void assertReadableSources(SourceSet expected) {
    for (int id = 1; id <= SOURCE_COUNT; id++) {
      assertThat(state.getCompleteViews().getVersion(SOURCE_COUNT + id))
          .isEqualTo(expected.contains(id) ? COMPLETED_EPOCH : 0);
    }
  }
}
