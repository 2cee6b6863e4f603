package dev.genlock.location;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.testing.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataLocationTest {
  @TempDir Path directory;

  private DataLocation createRoot(boolean isS3) {
    return DataLocation.parse(
        (isS3 ? S3Server.getInstance().createBucket() : directory.toString()) + "/root/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesListsReadsAndDeletesFiles(boolean isS3) throws IOException {
    DataLocation root = createRoot(isS3);
    assertThat(root.findEntry()).isNull();
    assertThat(root.listChildren()).isEmpty();
    DataLocation file = root.resolve("day=1/a b+ü%20.csv");
    file.writeBytes("old".getBytes(UTF_8));
    String oldVersion = file.findEntry().version();
    file.writeBytes("new".getBytes(UTF_8));
    root.resolve("empty").writeBytes(new byte[0]);

    assertThat(file.readBytes()).asString(UTF_8).isEqualTo("new");
    assertThat(file.findEntry().version()).isNotEqualTo(oldVersion);
    assertThat(DataLocation.parse(file.toString())).isEqualTo(file);
    assertThat(root.findEntry().isDirectory()).isTrue();
    assertThat(root.resolve("empty").findEntry().isDirectory()).isFalse();
    assertThat(root.listChildren()).map(FileEntry::getName).containsExactly("day=1", "empty");
    assertThat(root.listFiles()).map(FileEntry::sizeBytes).containsExactly(3L, 0L);
    assertThat(root.listFiles().getFirst().version()).isEqualTo(file.findEntry().version());
    try (LocalFile localFile = file.fetchLocalFile()) {
      assertThat(localFile.path()).hasContent("new");
    }

    file.deleteFile();
    file.deleteFile();
    assertThatThrownBy(file::readBytes).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(file::fetchLocalFile).isInstanceOf(NoSuchFileException.class);
    root.deleteDirectory();
    assertThat(root.findEntry()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOfSeveralConcurrentCreationsWins(boolean isS3) throws IOException {
    DataLocation file = createRoot(isS3).resolve("lock");
    List<Integer> winners =
        IntStream.range(0, 16)
            .parallel()
            .filter(
                index -> {
                  try {
                    return file.createBytes(new byte[] {(byte) index});
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                })
            .boxed()
            .toList();
    assertThat(winners).containsExactly((int) file.readBytes()[0]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedProducerLeavesNoFile(boolean isS3) throws IOException {
    DataLocation root = createRoot(isS3);
    assertThatThrownBy(
            () ->
                root.resolve("file")
                    .writeFile(
                        file -> {
                          Files.writeString(file, "partial");
                          throw new IOException("producer failed");
                        }))
        .hasMessage("producer failed");
    assertThat(root.listFiles()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void copyOutlivesItsOriginal(boolean isOriginalS3, boolean isCopyS3) throws IOException {
    DataLocation original = createRoot(isOriginalS3).resolve("a +ü/file");
    DataLocation copy = createRoot(isCopyS3).resolve("b/file");
    original.writeBytes(new byte[] {1, 2});
    copy.copyFrom(original);
    original.deleteFile();
    assertThat(copy.readBytes()).containsExactly(1, 2);
  }

  @Test
  void largeObjectIsCreatedOnceInParts() throws IOException {
    byte[] content = new byte[(int) S3Upload.PART_BYTES + 1000];
    new Random(1).nextBytes(content);
    DataLocation file = createRoot(true).resolve("large");
    assertThat(file.createBytes(content)).isTrue();
    assertThat(file.createBytes(new byte[content.length])).isFalse();
    assertThat(Arrays.mismatch(file.readBytes(), content)).isEqualTo(-1);
  }

  @Test
  void missingBucketIsNoEmptyDirectory() {
    S3Server.getInstance();
    DataLocation location = DataLocation.parse("s3://missing-bucket/data");
    assertThatThrownBy(location::listChildren).hasMessageContaining("the bucket does not exist");
    assertThatThrownBy(location::findEntry).hasMessageContaining("the bucket does not exist");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gs://bucket/a", "s3a://bucket/a", "file:///a", "hdfs:///a"})
  void otherSchemesAreRefused(String text) {
    assertThatThrownBy(() -> DataLocation.parse(text)).hasMessageContaining("unsupported scheme");
  }

  @Test
  void bytesReachS3WithoutALocalCopy() throws IOException {
    DataLocation root = createRoot(true);
    Path eventFile = directory.resolve("writes.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.start();
      root.resolve("written").writeBytes(new byte[11]);
      assertThat(root.resolve("created").createBytes(new byte[12])).isTrue();
      root.resolve("staged").writeFile(file -> Files.write(file, new byte[13]));
      recording.stop();
      recording.dump(eventFile);
    }

    assertThat(RecordingFile.readAllEvents(eventFile))
        .filteredOn(event -> String.valueOf(event.getString("path")).contains("genlock-s3-"))
        .map(event -> event.getLong("bytesWritten"))
        .containsExactly(13L);
    assertThat(root.resolve("created").createBytes(new byte[1])).isFalse();
    assertThat(root.listFiles()).map(FileEntry::sizeBytes).containsExactly(12L, 13L, 11L);
  }
}
