package dev.genlock.ingest.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ValueType;
import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3LoadTest extends LoadFixture {
  private final String bucket = S3Server.getInstance().createBucket();
  private final MemoryLoadTarget target = new MemoryLoadTarget(ValueType.INT64, "x:string");

  @ParameterizedTest
  @ValueSource(strings = {"/out", "/out/", "/out/x=*/*", "/o*/**/part-*", ""})
  void directoryOrGlobLoadsEveryPartition(String pattern) throws IOException, SQLException {
    putText("out/x=a/part-0.csv", "id,time\n1,2026-01-01\n");
    putText("out/_SUCCESS", "");
    Path parquet = Path.of(writeParquet("SELECT 2 AS id, DATE '2026-01-01' AS time"));
    DataLocation.parse(bucket + "/out/x=b%2Fc/part-0").writeBytes(Files.readAllBytes(parquet));

    assertThat(loadFiles(target, bucket + pattern).warnings()).isEmpty();
    assertThat(target.formatRows())
        .containsExactly("1|2026-01-01T00:00:00Z|a", "2|2026-01-01T00:00:00Z|b/c");
  }

  @Test
  void directoryDoesNotCoverALongerName() throws IOException {
    putText("out/a.csv", "id,time,x\n1,2026-01-01,a\n");
    putText("out2/a.csv", "id,time,x\n2,2026-01-01,a\n");
    assertThat(loadFiles(target, bucket + "/out").rowCount()).isEqualTo(1);
  }

  @Test
  void errorsNameTheObject() throws IOException {
    putText("a.csv", "id,time,x\n1,2026-01-01,a\nb,2026-01-01,a\n");
    putText("a.parquet", "PAR1");
    assertRefused(target, bucket + "/a.csv", "line 3", "column id");
    assertRefused(target, bucket + "/a.parquet", "truncated");
    assertRefused(target, bucket + "/missing/a.csv", "no such file");
    assertRefused(target, "s3://missing-bucket/a.csv", "the bucket does not exist");
  }

  @ParameterizedTest
  @CsvSource({
    "out/_temporary/0/part-1.csv, has not finished",
    "out/_started_1, has not finished",
    "out/.hoodie/hoodie.properties, Apache Hudi"
  })
  void markerBesideTheFilesRefusesThem(String marker, String message) throws IOException {
    putText("out/part-0.csv", "id,time,x\n1,2026-01-01,a\n");
    putText(marker, "");
    assertThatThrownBy(() -> loadFiles(target, bucket + "/out/part-0.csv"))
        .hasMessageContaining(message);
    assertRefused(target, bucket + "/out", message);
  }

  private void putText(String key, String text) throws IOException {
    DataLocation.parse(bucket + "/" + key).writeBytes(text.getBytes(UTF_8));
  }
}
