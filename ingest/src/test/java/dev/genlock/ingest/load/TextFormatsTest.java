package dev.genlock.ingest.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ValueType;
import dev.genlock.ingest.file.FileOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class TextFormatsTest extends LoadFixture {
  private static final String CSV =
      """
      id,time,score,visit_count,name
      007,2020-04-13 10:44:02,1234.5,1200,Café
      012,2020-04-02 00:24:39,-0.5,,"a ""b""\"
      """;
  private static final String JSON =
      """
      {"id": "007", "time": "2020-04-13T10:44:02Z", "score": 1234.5, "visit_count": 1200, "name": "Café"}
      {"id": "012", "time": "2020-04-02T05:54:39+05:30", "score": -0.5, "name": "a \\"b\\""}
      """;
  private static final List<String> EXPECTED_ROWS =
      List.of(
          "007|2020-04-13T10:44:02Z|1234.5|1200|Café",
          "012|2020-04-02T00:24:39Z|-0.5|null|a \"b\"");

  private final MemoryLoadTarget target =
      new MemoryLoadTarget(ValueType.STRING, "score:float64", "visit_count:int32", "name:string");

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        CSV,
        "\uFEFF" + CSV,
        CSV.strip(),
        CSV.replace("\n", "\r\n"),
        CSV.replace("\n", "\r"),
        CSV.replace("name\n", "name\r\n"),
        CSV.replace("Café\n", "Café\r\n"),
        CSV.replace(',', ';'),
        CSV.replace(',', '\t'),
        CSV.replace(",", ", "),
        CSV.replace("\n", ",\n"),
        CSV.replace("Café\n", "Café\n\n  \n,,,,\n"),
        "sep=,\n\nExport of \"stats\", by id\n\n" + CSV,
        ("Title\n\n" + CSV).replace("\n", "\r\n"),
        CSV.replace("id,time,score,visit_count", "\"ID\",Time ,SCORE,Visit Count"),
        CSV.replace("1200", "1200.0").replace("1234.5", "1.2345e3"),
        JSON,
        "\uFEFF" + JSON,
        JSON.replace("\n", "\r\n \r\n"),
        JSON.replace("1200", "\"1200\"").replace("\"score\"", "\"Score\""),
        "[" + JSON.replace("\n", ",\n") + "]",
        "[" + JSON.strip().replace("\n", ",\n") + "]");
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void spellingOfTheFileDoesNotChangeTheRows(String text) {
    String file = writeText(text.contains("{") ? "a [1].JSON" : "it's (2).csv", text);
    assertThat(loadFiles(target, file).ignoredColumns()).isEmpty();
    assertThat(target.formatRows()).isEqualTo(EXPECTED_ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "x,2020-01-01,1,1.9,n | column visit_count: 1.9",
        "x,2020-01-01,1,1.000,n | ambiguous",
        "x,2020-01-01,1,2147483648,n | 2147483648 is outside the range",
        "x,2020-01-01,\"1,234.5\",1,n | column score: \"1,234.5\"",
        "x,2020-01-01,5d,1,n | column score: \"5d\"",
        "x,2020-01-01,1e999,1,n | outside the range",
        "x,01/02/2020,1,1,n | column time: \"01/02/2020\"",
        "x,1585699200,1,1,n | column time: 1585699200 is a timestamp of unknown unit",
        "x,2027-01-02,1,1,n | in the future",
        "Total,,1,1, | event time is missing",
        ",2020-01-01,1,1,n | key id is missing",
        "x,2020-01-01,1,234.5,1, | more cells",
        "x,2020-01-01,1,1 | fewer cells",
      })
  void invalidRowNamesItsLineAndValue(String line, String detail) {
    String text = "Title\n" + CSV + "\ny,2020-01-01,1,1,\"two\n\nlines\"\n" + line + "\n";
    assertRefused(target, writeText("a.csv", text), "line 9", detail);
  }

  @Test
  void defectAtTheEndOfALargeFileIsNotReadAsItsEnd() {
    String rows = "x,2020-01-01,1,1,n\n".repeat(200_000);
    assertRefused(
        target, writeText("a.csv", CSV + rows + "y,2020-01-01,1,1,\"open\n" + rows), "quote");
    assertRefused(target, writeText("d.csv", CSV + "\"open\n" + rows), "line 4", "quote");
    assertRefused(target, writeText("b.csv", CSV + rows + "y,2020-01-01,1,1,n,,,\n"), "200004");
    assertRefused(
        target,
        writeText("c.jsonl", JSON.repeat(100_000) + "{\"id\": \n"),
        "line 200001: invalid JSON");
  }

  @Test
  void invalidUtf8AtTheEndOfALargeFileIsNotReadAsItsEnd() throws IOException {
    String text =
        CSV.replace('é', 'e') + "x,2020-01-01,1,1,n\n".repeat(200_000) + "é,2020-01-01,1,1,n";
    Path file = Files.writeString(directory.resolve("a.csv"), text, ISO_8859_1);
    assertRefused(target, file.toString(), "200004", "UTF-8");
  }

  @Test
  void otherEncodingsAreRefused() throws IOException {
    assertRefused(
        target, Files.writeString(directory.resolve("a.csv"), CSV, UTF_16).toString(), "UTF-8");
    assertRefused(
        target, Files.writeString(directory.resolve("b.csv"), CSV, ISO_8859_1).toString(), "UTF-8");
  }

  @Test
  void missingAndDuplicateColumnsAreRefused() {
    assertRefused(
        target, writeText("a.csv", CSV.replace("score", "points")), "no column score", "points");
    assertRefused(
        target, writeText("b.csv", "id,time,score,Score,visit_count,name\n"), "both match");
    assertRefused(target, writeText("c.jsonl", JSON.replace("score", "points")), "no column score");
    assertRefused(target, writeText("d.csv", ""), "is empty");
  }

  @Test
  void invalidJsonValueNamesItsLine() {
    assertRefused(
        target, writeText("a.jsonl", "\n" + JSON.replace("-0.5", "true")), "line 3", "score: true");
    assertRefused(target, writeText("c.jsonl", JSON.replace("-0.5", "1e999")), "outside the range");
    assertRefused(target, writeText("b.jsonl", JSON + "7\n"), "line 3", "not a JSON object");
  }

  @Test
  void undeclaredColumnsAreReported() {
    String csv = writeText("a.csv", "trip,id,time,score,visit_count,name\n1,a,2020-01-01,1,1,n\n");
    String json = writeText("b.jsonl", JSON.replace("-0.5", "-0.5, \"note\": {\"a\": 1}"));
    assertThat(loadFiles(target, csv, json).ignoredColumns()).containsExactly("trip", "note");
  }

  @Test
  void declaredNullValueIsNull() {
    String file = writeText("a.csv", CSV.replace("-0.5,", "-0.5,NA"));
    assertRefused(target, file, "\"NA\"");
    loadFiles(target, file, new FileOptions(Set.of("NA"), null, null));
    assertThat(target.formatRows()).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void readsGzipAndRefusesATruncatedOne() throws IOException {
    Path file = directory.resolve("a.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CSV.getBytes(UTF_8));
      output.write("\n".repeat(3_000_000).getBytes(UTF_8));
    }
    byte[] bytes = Files.readAllBytes(file);
    Path truncated =
        Files.write(directory.resolve("b.csv.gz"), Arrays.copyOf(bytes, bytes.length - 500));
    assertRefused(target, truncated.toString(), "cannot be read");
    loadFiles(target, file.toString());
    assertThat(target.formatRows()).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void csvHoldsListsAsJsonAndBytesAsBase64() {
    var lists = new MemoryLoadTarget(ValueType.INT64, "v:list<float32>", "b:bytes", "f:bool");
    loadFiles(
        lists,
        writeText(
            "a.csv", "id,time,v,b,f\n9007199254740993.0,2020-01-01,\"[1, 2.5]\",AQI=,TRUE\n"));
    assertThat(lists.formatRows())
        .containsExactly("9007199254740993|2020-01-01T00:00:00Z|[1.0, 2.5]|[1, 2]|true");
  }
}
