package dev.genlock.ingest.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The served rows have log-normal seconds, and a note in the last of their keys. */
class ValueCheckTest extends LoadFixture {
  private static final int ROW_COUNT = 6000;
  private static final String LOG_NORMAL = "exp(6 + sqrt(-2 * ln(draw)) * cos(2 * pi() * angle))";
  private static final String RARE_NOTE = "if(id = 5887, 'rare', NULL)";

  private MemoryLoadTarget target = createTarget();

  @BeforeEach
  void loadServedRows() throws SQLException {
    LoadResult result = replaceRows(writeRows(1, "seconds", RARE_NOTE), null, false);
    assertThat(result.warnings()).noneMatch(warning -> warning.startsWith("column"));
    assertThat(result.columns().getFirst().served()).isNull();
    target.replaces.clear();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seconds * 1000                              | times larger than in the served rows, by the median
          seconds / 60                                | times smaller
          if(id % 20 = 0, seconds * 1000, seconds)    | by the 99th percentile
          seconds * 3                                 | another distribution
          -seconds                                    | another distribution
          0.0                                         | another distribution
          'NaN'::DOUBLE + 0 * seconds                 | only NaN or infinite values
          if(id % 2 = 0, seconds, NULL)               | more nulls
          """,
      quoteCharacter = '"')
  void shiftedColumnIsLoadedWithAWarning(String seconds, String expected) throws SQLException {
    LoadResult result = replaceRows(writeRows(2, seconds, RARE_NOTE), null, false);

    assertThat(result.warnings())
        .filteredOn(warning -> warning.startsWith("column"))
        .singleElement()
        .asString()
        .contains("column seconds ", expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void otherDayOfTheSameDistributionHasNoWarningAndNeedsNoWholeScan(int day) throws SQLException {
    LoadResult result = replaceRows(writeRows(day, "seconds * 1.1", RARE_NOTE), null, true);

    assertThat(result.warnings()).isEmpty();
    assertThat(result.columns().getFirst().loaded().p50()).isBetween(380.0, 510.0);
    assertThat(result.columns().getFirst().served().p50()).isBetween(350.0, 470.0);
    assertThat(result.columns().getLast().loaded().nullCount()).isEqualTo(ROW_COUNT - 1);
    assertThat(target.scannedRowCount).isLessThan(ROW_COUNT);
  }

  @Test
  void columnThatLosesItsOnlyValueIsRefusedUnlessAllNullsArePermitted() throws SQLException {
    String file = writeRows(2, "seconds", "NULL::TEXT");
    for (boolean dryRun : List.of(true, false)) {
      assertThatThrownBy(() -> replaceRows(file, null, dryRun))
          .hasMessageContaining("only nulls in column note,");
    }
    assertThat(target.replaces).isEmpty();

    replaceRows(file, 1.0, false);
    replaceRows(file, null, false);
    assertThat(target.replaces).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void replaceIsJudgedByTheNewestRowOfEachKey(int lastDay) throws IOException, SQLException {
    String goodFile =
        Files.move(Path.of(writeRows(2, "seconds", "'text'")), directory.resolve("good.parquet"))
            .toString();
    List<String> emptiedFiles = List.of(goodFile, writeRows(lastDay, "NULL::DOUBLE", "'text'"));
    assertThatThrownBy(
            () -> loadFiles(target, createRequest(emptiedFiles, LoadMode.REPLACE, null, false)))
        .hasMessageContaining("only nulls in column seconds,");

    List<String> repairedFiles = List.of(writeRows(1, "NULL::DOUBLE", "'text'"), goodFile);
    LoadResult result =
        loadFiles(target, createRequest(repairedFiles, LoadMode.REPLACE, 0.0, false));
    assertThat(result.rowCount()).isEqualTo(2 * ROW_COUNT);
    assertThat(result.columns().getFirst().loaded().rowCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void nullFractionIsExact() throws SQLException {
    String file = writeRows(2, "if(id % 4 = 0, NULL, seconds)", "'text'");

    assertThatThrownBy(() -> replaceRows(file, 0.2499, false))
        .hasMessageContaining("column seconds is null in 1500 of 6000 rows");
    assertThat(target.replaces).isEmpty();
    assertThat(replaceRows(file, 0.25, false).rowCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void firstLoadOfAnAddedColumnIsComparedWithTheGenerationThatItFeeds() throws SQLException {
    MemoryLoadTarget older = target;
    target =
        new MemoryLoadTarget(ValueType.INT64, "draw:float64", "seconds:float64", "note:string");
    target.fedTargets.add(older);
    String file = writeRows(2, "NULL::DOUBLE", RARE_NOTE);

    assertThatThrownBy(() -> replaceRows(file, null, false))
        .hasMessageContaining("only nulls in column seconds,");

    loadFiles(target, file);
    assertThatThrownBy(() -> replaceRows(file, null, false))
        .as("with rows that are only in the newer generation")
        .hasMessageContaining("only nulls in column seconds,");
  }

  @Test
  void emptyGenerationDoesNotHideAnOlderOneThatTheLoadFeeds() throws SQLException {
    MemoryLoadTarget served = target;
    target =
        new MemoryLoadTarget(ValueType.INT64, "draw:float64", "seconds:float64", "note:string");
    target.fedTargets.add(served);
    target.fedTargets.add(new MemoryLoadTarget(ValueType.INT64, "draw:float64", "seconds:float64"));

    assertThatThrownBy(() -> replaceRows(writeRows(2, "NULL::DOUBLE", RARE_NOTE), null, false))
        .hasMessageContaining("only nulls in column seconds,");
    assertThat(replaceRows(writeRows(2, "seconds * 1000", RARE_NOTE), null, true).warnings())
        .anyMatch(warning -> warning.startsWith("column seconds"));
  }

  @Test
  void mergeIsComparedTooAndItsDryRunWritesNothing() throws SQLException {
    List<String> rows = target.formatRows();
    LoadResult result =
        loadFiles(
            target,
            createRequest(
                List.of(writeRows(2, "seconds * 1000", "NULL::TEXT")), LoadMode.MERGE, null, true));

    assertThat(result.warnings()).singleElement().asString().contains("times larger");
    assertThat(target.previews).singleElement().isInstanceOf(AdminRequest.BeginLoad.class);
    assertThat(target.seals).isEmpty();
    assertThat(target.formatRows()).isEqualTo(rows);
  }

  private static MemoryLoadTarget createTarget() {
    return new MemoryLoadTarget(ValueType.INT64, "seconds:float64", "note:string");
  }

  /** {@code seconds} and {@code note} are SQL. Each day has other values. */
  private String writeRows(int day, String seconds, String note) throws SQLException {
    return writeParquet(
        """
        SELECT id, draw, DATE '2026-01-01' + %1$d AS "time", (%2$s)::DOUBLE AS seconds, %3$s AS note FROM (
          SELECT *, %4$s AS seconds FROM (
            SELECT range AS id, (md5_number_lower(range || 'a%1$d') + 1) / 2^64 AS draw,
                   md5_number_lower(range || 'b%1$d') / 2^64 AS angle FROM range(%5$d)))
        """
            .formatted(day, seconds, note, LOG_NORMAL, ROW_COUNT));
  }

  private LoadResult replaceRows(String file, @Nullable Double maxNullFraction, boolean dryRun) {
    return loadFiles(
        target, createRequest(List.of(file), LoadMode.REPLACE, maxNullFraction, dryRun));
  }

  private static LoadRequest createRequest(
      List<String> files, LoadMode mode, @Nullable Double maxNullFraction, boolean dryRun) {
    return new LoadRequest(
        files, mode, null, null, null, null, FileOptions.DEFAULT, null, maxNullFraction, dryRun);
  }
}
