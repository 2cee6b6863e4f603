package dev.genlock.registry.migration;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.state.WriteLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts a state in another process, whose heap is limited. */
@Tag("slow")
class MigrationMemoryTest {
  private static final int WRITE_COUNT = 400_000;
  private static final String OPENED = "release 0.3.0 has opened the snapshot";

  @Test
  void conversionFitsIntoTheHeapThatHeldTheOldState(@TempDir Path directory) throws Exception {
    Path snapshot = Files.write(directory.resolve("snapshot"), createSnapshotWithKeyedWrites());

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx150m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                MigrationMemoryTest.class.getName(),
                snapshot.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    int exitCode = process.waitFor();
    checkState(output.contains(OPENED), output);
    checkState(exitCode == 0 || output.contains("OutOfMemoryError"), output);
    assertThat(exitCode).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    LogMigration migration = LogMigration.fromSnapshot(Files.readAllBytes(Path.of(arguments[0])));
    System.out.println(OPENED);
    migration.checkConversion();
    WriteLedger ledger = migration.convertState().state().catalog().writes();
    checkState(ledger.entries().size() == WRITE_COUNT, "%s entries", ledger.entries().size());
  }

  private static byte[] createSnapshotWithKeyedWrites() throws IOException {
    byte[] recorded = RecordedLog.readLogs("0.2.0-rules").getFirst().lastSnapshot();
    ObjectNode snapshot = MessageCodec.decodeVersioned(recorded[0], recorded, ObjectNode.class);
    long timeMicros = snapshot.get("clusterTimeMicros").longValue();
    byte[] catalogBytes = snapshot.get("catalog").binaryValue();
    ObjectNode catalog =
        MessageCodec.decodeVersioned(catalogBytes[0], catalogBytes, ObjectNode.class);
    ArrayNode writes = catalog.putArray("writes");
    for (long hash = 0; hash < WRITE_COUNT; hash++) {
      writes.addArray().add(hash).add(hash).add(1).add(timeMicros).add(timeMicros).add(0);
    }
    snapshot.put("catalog", MessageCodec.encodeVersioned(catalogBytes[0], catalog));
    return MessageCodec.encodeVersioned(recorded[0], snapshot);
  }
}
