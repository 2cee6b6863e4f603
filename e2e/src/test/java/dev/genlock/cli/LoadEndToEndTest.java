package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.cli.command.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Loads files into real node processes, and reads the view that they feed. */
class LoadEndToEndTest {
  @TempDir Path directory;

  private final Instant eventTime = Instant.now().minusSeconds(60);

  @Test
  void viewServesWhatAMergeAndAReplaceLeave() throws IOException {
    try (TestCluster cluster = new TestCluster()) {
      cluster.applyView("prep", "min");
      cluster
          .runCommand("load", "prep_stats@1", writeRows(20_000, "1,yesterday,60,"))
          .assertFailure(ExitCodes.REFUSED, "line 20002", "event_time", "yesterday");
      assertThat(readVector(cluster, 0).at("/statuses/0").asString()).isEqualTo("NOT_FOUND");

      JsonNode merge = cluster.runForJson("load", "prep_stats@1", writeRows(20_000, ""));
      assertThat(merge.path("row_count").asInt()).isEqualTo(20_000);
      assertThat(merge.at("/ignored_columns/0").asString()).isEqualTo("note");
      assertThat(readVector(cluster, 19_999).at("/values/0").asDouble()).isEqualTo(19_999);

      Path snapshot = writeRows(5000, "");
      cluster
          .runCommand("load", "prep_stats@1", snapshot, "--mode=replace")
          .assertFailure(
              ExitCodes.REFUSED, "delete 15000 of the 20000 fresh rows", "--max-delete-fraction");
      assertThat(readVector(cluster, 19_999).at("/values/0").asDouble()).isEqualTo(19_999);

      JsonNode replace =
          cluster.runForJson(
              "load", "prep_stats@1", snapshot, "--mode=replace", "--max-delete-fraction=0.75");
      assertThat(replace.path("deleted_row_count").asInt()).isEqualTo(15_000);
      assertThat(readVector(cluster, 4999).at("/values/0").asDouble()).isEqualTo(4999);
      assertThat(readVector(cluster, 5000).at("/statuses/0").asString()).isEqualTo("NOT_FOUND");

      assertSourcesLoadIndependently(cluster);
    }
  }

  private void assertSourcesLoadIndependently(TestCluster cluster) throws IOException {
    cluster.applyView("second", "s");
    cluster.applyView("third", "s");
    Path file = writeRows(6000, "");
    CommandResult result =
        cluster
            .runCommand(
                "load",
                "second_stats@1=" + file,
                "prep_stats@1=" + file,
                "missing@1=" + file,
                "third_stats@1=" + file,
                "--mode=replace",
                "--parallel=2",
                "--expect-rows=second_stats@1=7",
                "--expect-rows=prep_stats@1=6000",
                "--json")
            .assertFailure(
                ExitCodes.REFUSED, "second_stats@1: the files have 6000 rows", "missing@1: ");

    assertThat(result.parseJson().path("loads").valueStream())
        .map(
            load ->
                load.path("source").asString()
                    + " "
                    + load.at("/result/row_count").asInt(0)
                    + " "
                    + load.at("/error/code").asString(""))
        .containsExactly(
            "second_stats@1 0 INVALID_ARGUMENT",
            "prep_stats@1 6000 ",
            "missing@1 0 NOT_FOUND",
            "third_stats@1 6000 ");
    assertThat(readVector(cluster, 5999).at("/values/0").asDouble()).isEqualTo(5999);
    assertThat(
            cluster
                .runForJson("get", "third@1", "restaurant_id=2")
                .at("/vectors/0/values/0")
                .asDouble())
        .isEqualTo(120);
    assertThat(
            cluster
                .runForJson("get", "second@1", "restaurant_id=2")
                .at("/vectors/0/statuses/0")
                .asString())
        .isEqualTo("NOT_FOUND");
  }

  private Path writeRows(int rowCount, String lastLine) throws IOException {
    return Files.writeString(
        directory.resolve("rows.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(id -> id + "," + eventTime + "," + id * 60 + ",x\n")
            .collect(
                Collectors.joining("", "restaurant_id,event_time,prep_seconds,note\n", lastLine)));
  }

  private static JsonNode readVector(TestCluster cluster, int restaurantId) {
    return cluster.runForJson("get", "prep@1", "restaurant_id=" + restaurantId).at("/vectors/0");
  }
}
