package dev.genlock.ingest.load;

import static dev.genlock.ingest.load.TieFilter.Identity.KEY_AND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class TieFilterTest {
  @Test
  void distinctRowsNeedNoSearch() {
    assertThat(addKeys(new TieFilter(new Semaphore(3), KEY_AND_TIME), 1, 2, 3).findCandidates())
        .isNull();
  }

  @Test
  void onlyRepeatedRowsAreCandidates() {
    TieFilter filter =
        addKeys(addKeys(new TieFilter(new Semaphore(6), KEY_AND_TIME), 1, 2, 3), 3, 4, 3);

    assertThat(testKeys(filter, 1, 3, 4)).containsExactly(false, true, false);
  }

  @Test
  void allRowsAreCandidatesBeyondTheLimit() {
    TieFilter filter = addKeys(addKeys(new TieFilter(new Semaphore(3), KEY_AND_TIME), 1, 2, 3), 4);

    assertThat(testKeys(filter, 1, 4)).containsOnly(true);
  }

  @Test
  void concurrentLoadsShareOneBudget() {
    Semaphore budget = new Semaphore(3);
    try (TieFilter _ = addKeys(new TieFilter(budget, KEY_AND_TIME), 1, 2);
        TieFilter second = addKeys(new TieFilter(budget, KEY_AND_TIME), 1, 2)) {
      assertThat(testKeys(second, 1)).containsOnly(true);
    }
    assertThat(budget.availablePermits()).isEqualTo(3);
  }

  private static TieFilter addKeys(TieFilter filter, long... keys) {
    filter.addRows(createBlock(keys));
    return filter;
  }

  private static List<Boolean> testKeys(TieFilter filter, long... keys) {
    Predicate<RowBlockReader> isCandidate = filter.findCandidates();
    List<Boolean> results = new ArrayList<>();
    for (RowBlockReader row = createBlock(keys).createReader(); row.next(); ) {
      results.add(isCandidate.test(row));
    }
    return results;
  }

  private static RowBlockWriter createBlock(long... keys) {
    RowBlockWriter block = new RowBlockWriter();
    byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE];
    for (long key : keys) {
      block.append(1, KeyCodec.encodeInt64(key), 0, Long.BYTES, row, 0, row.length);
    }
    return block;
  }
}
