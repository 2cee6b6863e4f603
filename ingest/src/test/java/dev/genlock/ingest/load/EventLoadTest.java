package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLoadTest extends LoadFixture {
  private static final SourceDefinition SOURCE = parseSource("{name: order_id, type: int64}");
  private static final String HEADER = "id,zone,order_id,time,_created_time,_delete\n";

  private final MemoryLoadTarget target = new MemoryLoadTarget(SOURCE);

  @Test
  void keepsEventsOfOneTimeAndTheRetractionOfAMovedEvent() {
    loadFiles(
        target,
        writeText(
            "orders.csv",
            HEADER
                + """
                1,a,1,2020-01-01,,
                1,a,2,2020-01-01,,
                1,a,2,2020-01-01,,
                1,,3,2020-01-01,,
                1,b,4,2020-01-01,2020-01-02,true
                1,c,4,2020-01-01,2020-01-03,
                """));

    assertThat(target.getKeyCount()).isEqualTo(4);
    assertThat(listWrittenCopies(1)).containsExactly("+a", "+a", "-b", "+c");
  }

  @Test
  void eachGroupingGetsOnlyItsLastVersionOfAnEvent() {
    LoadResult result =
        loadFiles(
            target,
            writeText(
                "export.csv",
                HEADER
                    + """
                    1,,1,2020-01-01,,
                    2,b,2,2020-01-01,,true
                    3,d,3,2020-01-01,,true
                    5,e,4,2020-01-01,,
                    """),
            writeText(
                "repairs.csv",
                HEADER
                    + """
                    1,none,1,2020-01-01,2020-01-02,true
                    2,c,2,2020-01-01,2020-01-02,
                    4,d,3,2020-01-01,2020-01-02,
                    5,f,4,2020-01-01,,
                    """));

    assertThat(listWrittenCopies(0)).containsExactlyInAnyOrder("-1", "+2", "-3", "+4", "+5");
    assertThat(listWrittenCopies(1))
        .containsExactlyInAnyOrder("-none", "-b", "+c", "-d", "+d", "+e", "+f");
    assertThat(result.rowCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,a,7,2020-01-01,,\n2,a,7,2020-01-01,,\n",
        "2,a,7,2020-01-01,2020-01-03,\n1,a,7,2020-01-01,2020-01-02,\n",
        "1,a,7,2020-01-01,,\n2,a,7,2020-01-01,,true\n"
      })
  void refusesARowThatWouldRemoveTheEventOfAnotherKey(String rows) {
    assertThatThrownBy(() -> loadFiles(target, writeText("a.csv", HEADER + rows)))
        .hasMessageContaining("order_id 7 at 2020-01-01T00:00:00Z for more than one");
    assertThat(target.blocks).isEmpty();
  }

  @Test
  void sendsAMovedEventInOneBlockWithItsRetraction() {
    loadFiles(
        target,
        writeText("old.csv", HEADER + "1,a,7,2020-01-01,,\n1,a,7,2020-01-01,,true\n"),
        writeText("recent.csv", HEADER + "2,a,7,2020-01-01,,\n"));

    assertThat(listWrittenCopies(0)).containsExactlyInAnyOrder("-1", "+2");
    assertThat(listWrittenCopies(1)).containsExactly("-a", "+a");
    assertThat(target.blocks.stream().map(EventLoadTest::listCreatedTimes))
        .anySatisfy(
            times -> assertThat(times).containsExactly(times.getLast() - 1, times.getLast()));
  }

  private static List<Long> listCreatedTimes(byte[] block) {
    List<Long> times = new ArrayList<>();
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      times.add(RowHeader.getCreatedTimeMicros(block, row.getRowOffset()));
    }
    return times;
  }

  /** Returns the key of each copy, after a minus sign if it is a retraction. */
  private List<String> listWrittenCopies(int groupingIndex) {
    List<String> copies = new ArrayList<>();
    KeyCodec codec = KeyCodec.of(SOURCE.getGrouping(groupingIndex).entities());
    for (int index = 0; index < target.blocks.size(); index++) {
      RowBlockReader row =
          new EventFanOut(SOURCE)
              .splitRows(target.blocks.get(index), target.omittedCopiesByBlock.get(index))
              .get(groupingIndex)
              .createReader();
      while (row.next()) {
        boolean isRetraction = RowHeader.isTombstone(row.getBuffer(), row.getRowOffset());
        copies.add(
            (isRetraction ? "-" : "+")
                + codec.decode(row.getBuffer(), row.getKeyOffset(), row.getKeyLength()).getFirst());
      }
    }
    return copies;
  }

  @Test
  void refusesABadIdOrKeyBeforeAnyWrite() {
    assertRefused(
        target, writeText("a.csv", HEADER + "1,a,1,2020-01-01,,\n1,a,,2020-01-01,,\n"), "order_id");
    assertRefused(
        target,
        writeText("b.csv", HEADER + "1," + "a".repeat(1020) + ",1,2020-01-01,,\n"),
        "limit");
  }

  @Test
  void refusesARetractionWithAnEmptyKeyCell() {
    assertRefused(
        target,
        writeText("a.csv", HEADER + "1,a,1,2020-01-01,,\n1,,1,2020-01-01,2020-01-02,true\n"),
        "field zone: it is null in a retraction");

    SourceDefinition withAmount =
        parseSource("{name: order_id, type: int64}, {name: amount, type: float64}");
    MemoryLoadTarget other = new MemoryLoadTarget(withAmount);
    String text = "id,zone,order_id,time,amount,_delete\n1,%s,1,2020-01-01,%s,true\n";
    assertRefused(other, writeText("b.csv", text.formatted("", "")), "field zone");
    assertRefused(other, writeText("c.csv", text.formatted("", "5")), "field zone");
    loadFiles(other, writeText("d.csv", text.formatted("none", "")));
    assertThat(other.getKeyCount()).isEqualTo(1);
  }

  @Test
  void statesFromWhenItIsComplete() {
    String file = writeText("a.csv", HEADER + "1,a,1,2020-01-01,,\n1,a,2,2020-01-05,,\n");
    Instant since = Instant.parse("2019-12-01T00:00:00Z");

    assertThatThrownBy(
            () ->
                loadFiles(
                    target,
                    createRequest(file, LoadMode.MERGE, Instant.parse("2020-02-01T00:00:00Z"))))
        .hasMessageContaining("--complete-since is 2020-02-01T00:00:00Z, which is after");
    assertThat(target.getKeyCount()).isZero();

    loadFiles(target, createRequest(file, LoadMode.MERGE, since));
    assertThat(target.seals.getLast().completeSince()).isEqualTo(since);
  }

  @Test
  void mergeLoadReportsWhereItsEventsLastResume() {
    String events = "1,a,1,2020-01-01T00:09:00Z,,\n1,a,2,2020-01-01T00:19:00Z,,\n";
    String file = writeText("a.csv", HEADER + events + "1,a,3,2009-01-01,,\n");

    loadFiles(target, createRequest(file, LoadMode.MERGE, null));

    assertThat(target.seals.getLast().resumedEventTime()).isEqualTo("2020-01-01T00:09:00Z");
  }

  @Test
  void snapshotStartsAfterItsLastPauseByDefault() {
    String events = "1,a,1,2020-01-01T00:09:00Z,,\n1,a,2,2020-01-01T00:19:00Z,,\n";
    String file = writeText("a.csv", HEADER + events);
    assertThat(loadFiles(target, createRequest(file, LoadMode.REPLACE, null)).warnings())
        .noneMatch(warning -> warning.contains("max_idle"));
    assertThat(target.replaces.getLast().completeSince()).isEqualTo("2020-01-01T00:09:00Z");

    file = writeText("b.csv", HEADER + events + "1,a,3,2009-01-01,,\n");
    assertThat(loadFiles(target, createRequest(file, LoadMode.REPLACE, null)).warnings())
        .anyMatch(warning -> warning.contains("2009-01-01") && warning.contains("max_idle"));
    assertThat(target.replaces.getLast().completeSince()).isEqualTo("2020-01-01T00:09:00Z");
  }

  private static SourceDefinition parseSource(String columns) {
    return DefinitionParser.parse(
            "features.yaml",
            """
              entities: [{name: customer, key: id, type: int64}, {name: zone, key: zone, type: string}]
              sources:
                - name: stats
                  timestamp_field: time
                  event_id: order_id
                  groupings: [{entities: [customer], retention: never}, {entities: [zone], retention: never}]
                  max_lag: 1m
                  max_idle: 10m
                  columns: [%s]
              """
                .formatted(columns))
        .resolve(DefinitionLookup.EMPTY)
        .sources()
        .getFirst();
  }

  private static LoadRequest createRequest(String file, LoadMode mode, Instant completeSince) {
    return LoadRequest.forPatterns(file).withMode(mode).withCompleteSince(completeSince);
  }
}
