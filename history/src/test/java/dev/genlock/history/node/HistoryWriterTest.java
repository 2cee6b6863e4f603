package dev.genlock.history.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.location.DataLocation;
import dev.genlock.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HistoryWriterTest {
  private static final String TABLE = "table";

  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterWriterFencesTheEarlierOne(boolean usesS3) throws IOException {
    HistoryDirectory directory =
        new HistoryDirectory(
            DataLocation.parse(
                usesS3 ? S3Server.getInstance().createBucket() + "/history" : path.toString()));
    HistoryWriter first = HistoryWriter.open(directory, "cluster", 0);
    publishBlock(first, 1);
    HistoryWriter second = HistoryWriter.open(directory, "cluster", 0);
    assertThatThrownBy(() -> publishBlock(first, -1))
        .isInstanceOf(HistoryWriter.FencedException.class);

    // The index number that the first writer tries next becomes free again.
    for (int tag = 2; tag <= 6; tag++) {
      publishBlock(second, tag);
    }
    assertThatThrownBy(first::flush).isInstanceOf(HistoryWriter.FencedException.class);
    assertThat(readTags(directory, directory.readNewestIndex())).containsExactly(1, 2, 3, 4, 5, 6);
  }

  /** After 5 flushes of the successor, the first writer's next index number is free again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aFencedWriterLeavesNoFileThatErasuresWouldMiss(int flushCount) throws IOException {
    HistoryWriter first = openWriter();
    publishBlock(first, 1);
    HistoryWriter second = openWriter();
    for (int flush = 0; flush < flushCount; flush++) {
      second.flush();
    }
    List<DataLocation> files = second.directory.listTableFiles();

    assertThatThrownBy(() -> publishBlock(first, 2))
        .isInstanceOf(HistoryWriter.FencedException.class);
    assertThat(second.directory.listTableFiles()).hasSize(1).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitForLoggedReadsEndsWhenTheLastNodeCatchesUpOrFails(boolean fails) throws Exception {
    HistoryWriter writer = openWriter();
    writer.updateSources(List.of(), 0, 0, 0, List.of("first", "second"));
    writer.appendLog(Map.of(), "first", 10);
    FutureTask<Boolean> wait =
        new FutureTask<>(
            () -> {
              writer.awaitLoggedReads(10, Duration.ofHours(1));
              return true;
            });
    Thread.ofVirtual().start(wait);
    assertThatThrownBy(() -> wait.get(100, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    if (fails) {
      writer.updateSources(List.of(), 0, 0, 0, List.of("first"));
    } else {
      writer.appendLog(Map.of(), "second", 10);
    }

    assertThat(wait).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void aFailedFlushLosesAndRepeatsNoBlock() throws IOException {
    HistoryWriter writer = openWriter();
    Path blockingFile =
        Files.createFile(Files.createDirectories(path.resolve("tables")).resolve(TABLE));
    assertThatThrownBy(() -> publishBlock(writer, 1)).isInstanceOf(IOException.class);
    Files.delete(blockingFile);
    publishBlock(writer, 2);

    assertThat(readTags(writer.directory, writer.directory.readNewestIndex()))
        .containsExactly(1, 2);
  }

  @Test
  void mergesKeepTheOrderOfBlocks() throws Exception {
    HistoryWriter writer = openWriter();
    FileMaintainer maintainer = new FileMaintainer(writer);
    for (int tag = 0; tag < 35; tag++) {
      publishBlock(writer, tag);
      maintainer.mergeSmallFiles();
    }

    HistoryIndex index = writer.directory.readNewestIndex();
    assertThat(index.listFiles(TABLE)).hasSize(5);
    assertThat(readTags(writer.directory, index))
        .isEqualTo(IntStream.range(0, 35).boxed().toList());
  }

  @Test
  void aFencedWriterDoesNotWriteItsBuffer() throws IOException {
    HistoryWriter first = openWriter();
    openWriter();

    assertThatThrownBy(() -> publishBlock(first, 1))
        .isInstanceOf(HistoryWriter.FencedException.class);
    assertThat(first.directory.listTableFiles()).isEmpty();
  }

  @Test
  void aFencedWriterMergesNoFiles() throws IOException {
    HistoryWriter first = openWriter();
    for (int tag = 0; tag < 16; tag++) {
      publishBlock(first, tag);
    }
    openWriter();

    assertThatThrownBy(new FileMaintainer(first)::mergeSmallFiles)
        .isInstanceOf(HistoryWriter.FencedException.class);
    assertThat(first.directory.listTableFiles()).hasSize(16);
  }

  @Test
  void aWriterThatIsFencedJustAfterItsCheckWritesNothing() throws Exception {
    assertThat(listFilesOfLateWrite(path.toString())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "replaced-history-node-keeps-erased-key",
      withExceptions = AssertionError.class)
  void aWriterThatIsFencedJustAfterItsCheckWritesNothingToS3() throws Exception {
    assertThat(listFilesOfLateWrite(S3Server.getInstance().createBucket() + "/history")).isEmpty();
  }

  /** A successor purges between the first writer's check and its write, after which it crashes. */
  private static List<DataLocation> listFilesOfLateWrite(String location) throws Exception {
    HistoryDirectory directory = new HistoryDirectory(DataLocation.parse(location));
    DataLocation target = HistoryWriter.open(directory, "cluster", 0).reserveFile(TABLE);
    new FileMaintainer(HistoryWriter.open(directory, "cluster", 0))
        .maintainFiles(List.of(HistoryFixture.createErasure(1)));

    var _ =
        catchThrowable(() -> directory.writeBlocks(target, List.of(new Block(1, 0, new byte[1]))));
    return directory.listTableFiles();
  }

  @Test
  void everyFlippedByteAndTruncationIsHarmlessOrNamesItsFile() throws IOException {
    HistoryWriter writer = openWriter();
    publishBlock(writer, 1);
    publishBlock(writer, 2);
    HistoryDirectory directory = writer.directory;
    HistoryIndex expectedIndex = directory.readNewestIndex();
    List<DataLocation> files = new ArrayList<>(directory.listTableFiles());
    files.add(DataLocation.of(path.resolve("index")).listChildren().getLast().location());

    for (DataLocation file : files) {
      byte[] original = file.readBytes();
      for (byte[] damaged : listDamagedCopies(original)) {
        Files.write(Path.of(file.toString()), damaged);
        try {
          assertThat(directory.readNewestIndex()).isEqualTo(expectedIndex);
          assertThat(readTags(directory, expectedIndex)).containsExactly(1, 2);
        } catch (IOException e) {
          assertThat(e).hasMessageContaining(file + " is damaged");
        }
      }
      file.writeBytes(original);
    }
  }

  private static List<byte[]> listDamagedCopies(byte[] original) {
    List<byte[]> copies = new ArrayList<>();
    for (int offset = 0; offset < original.length; offset++) {
      copies.add(Arrays.copyOf(original, offset));
      for (int mask : new int[] {1, 0x80, 0xff}) {
        copies.add(original.clone());
        copies.getLast()[offset] ^= (byte) mask;
      }
    }
    return copies;
  }

  @Test
  void aLocationWithOtherContentIsRefused() throws IOException {
    HistoryWriter writer = openWriter();
    publishBlock(writer, 1);
    assertThatThrownBy(() -> HistoryWriter.open(writer.directory, "other", 0))
        .hasMessageContaining("history of cluster cluster");

    DataLocation.of(path.resolve("index")).deleteDirectory();
    assertThatThrownBy(this::openWriter).hasMessageContaining("no history index");
  }

  private HistoryWriter openWriter() throws IOException {
    return HistoryWriter.open(new HistoryDirectory(DataLocation.of(path)), "cluster", 0);
  }

  private static void publishBlock(HistoryWriter writer, int tag) throws IOException {
    writer.append(Map.of(TABLE, List.of(new Block(tag, 0, new byte[3]))), List.of());
    writer.flush();
  }

  private static List<Integer> readTags(HistoryDirectory directory, HistoryIndex index)
      throws IOException {
    List<Integer> tags = new ArrayList<>();
    directory.readBlocks(index, TABLE, 0, 0, block -> tags.add(block.tag()));
    return tags;
  }
}
