package dev.genlock.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.store.testing.TestLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A recovered {@link DiskStorage} with tiny segments, whose event loop is the test's thread. */
final class DiskFixture extends TestLoop implements ShardDisk.RecoveryVisitor, AutoCloseable {
  static final long SEGMENT_WEIGHT = 2000;
  static final long MIN_LOG_WEIGHT = 8000;

  final DiskStorage disk;

  /** For each shard, the calls that recovery made. */
  final Map<Integer, List<String>> recovered = new TreeMap<>();

  final List<DiskException> failures = new ArrayList<>();

  DiskFixture(Path directory) {
    disk = DiskStorage.open(directory, this, failures::add, SEGMENT_WEIGHT, MIN_LOG_WEIGHT);
    try {
      disk.recover(this);
    } catch (RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  static Map<Integer, List<String>> recoverState(Path directory) {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      return fixture.recovered;
    }
  }

  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  void appendEntry(int shardId, long index, String entry) {
    awaitCallback(onDurable -> disk.append(shardId, index, encodeText(entry), onDurable));
  }

  void writeCheckpoint(int shardId, long index, String header, String... chunks) {
    ShardDisk.CheckpointWriter writer = disk.beginCheckpoint(shardId, index, encodeText(header));
    for (String chunk : chunks) {
      writer.write(encodeText(chunk), () -> {});
    }
    awaitCallback(onDurable -> writer.finish(0, onDurable));
  }

  List<String> readEntries(int shardId, long firstIndex, long lastIndex, int maxBytes) {
    AtomicReference<List<byte[]>> entries = new AtomicReference<>();
    disk.readEntries(shardId, firstIndex, lastIndex, maxBytes, entries::set);
    runUntil(() -> entries.get() != null);
    return entries.get().stream().map(entry -> new String(entry, UTF_8)).toList();
  }

  void awaitCallback(Consumer<Runnable> operation) {
    AtomicBoolean done = new AtomicBoolean();
    operation.accept(() -> done.set(true));
    runUntil(done::get);
  }

  @Override
  public void onCheckpoint(int shardId, long index, byte[] header) {
    addCall(shardId, "checkpoint " + index + " ", header);
  }

  @Override
  public void onChunk(int shardId, byte[] chunk) {
    addCall(shardId, "chunk ", chunk);
  }

  @Override
  public void onEntry(int shardId, long index, byte[] entry) {
    addCall(shardId, index + " ", entry);
  }

  private void addCall(int shardId, String prefix, byte[] payload) {
    recovered
        .computeIfAbsent(shardId, _ -> new ArrayList<>())
        .add(prefix + new String(payload, UTF_8));
  }

  @Override
  public void close() {
    disk.close();
  }
}
