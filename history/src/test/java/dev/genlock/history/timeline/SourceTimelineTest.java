package dev.genlock.history.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceTimelineTest {
  private static final Source SOURCE = KeyTimelineTest.createSource(KeyTimelineTest.SOURCE);

  @TempDir Path path;

  @Test
  void lookupsOfAbsentKeysCountAgainstTheHeapLimit() {
    assertThatThrownBy(() -> addLookups(new HeapBudget(1 << 20), 10_000))
        .hasMessageContaining("stats@1 exceed their 1 MiB of the heap");
  }

  @Test
  void timelinesOfOneBudgetShareItsLimit() throws IOException {
    HeapBudget budget = new HeapBudget(1 << 20);
    addLookups(budget, 2000);

    assertThatThrownBy(() -> addLookups(budget, 2000)).hasMessageContaining("exceed their 1 MiB");
  }

  private void addLookups(HeapBudget budget, int keyCount) throws IOException {
    HistoryIndex index =
        new HistoryIndex("", "", 0, 0, 0, 0, 0, List.of(SOURCE), List.of(), Map.of(), 0, Map.of());
    SourceTimeline timeline =
        new SourceTimeline(
            new HistoryDirectory(DataLocation.of(path)),
            index,
            new SourceTimeline.Query(SOURCE, 0, 0, budget));
    LongStream.range(0, keyCount).forEach(key -> timeline.addLookup(KeyCodec.encodeInt64(key), 0));
  }

  @Test
  void eachTimeGetsTheGenerationThatWasReadableThen() {
    Source retired = SOURCE.withEndMicros(100);
    Source reapplied = SOURCE.with().id(2).number(2).readableSinceMicros(200).build();
    EqualSources sources = new EqualSources(List.of(retired, reapplied), SOURCE.definition(), 1);

    assertThat(List.of(100L, 150L, 200L))
        .map(sources::findSource)
        .containsExactly(retired, retired, reapplied);
  }
}
