import dev.genlock.core.image.Address;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.testing.ManualLoop;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Applies captured logs with the release on the class path, and writes their outcomes in the format
 * of the test class {@code RecordedLog}. Arguments: ENTRY_DIRECTORY OUTPUT_FILE.
 */
public final class OutcomeRecorder {
  record Step(byte[] entry, long epoch, String refusalCode, int snapshotChecksum) {}

  record RecordedLog(String name, List<Step> steps, byte[] lastSnapshot) {}

  public static void main(String[] arguments) throws Exception {
    List<RecordedLog> logs = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of(arguments[0]))) {
      for (Path file : files.sorted().toList()) {
        logs.add(recordLog(file));
      }
    }
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
      output.write(new CBORMapper().writeValueAsBytes(logs));
    }
  }

  private static RecordedLog recordLog(Path file) throws Exception {
    Address address = new Address("registry", 1);
    ReplicatedCatalog[] catalog = new ReplicatedCatalog[1];
    RegistryNode node =
        new RegistryNode(
            new RegistryNodeSettings(address, List.of(address)),
            new ManualLoop(),
            null,
            (_, _) -> {},
            host -> catalog[0] = new ReplicatedCatalog(host));
    Field stateField = RegistryNode.class.getDeclaredField("state");
    stateField.setAccessible(true);
    RegistryState state = (RegistryState) stateField.get(node);
    String name = file.getFileName().toString();
    List<String> lines = Files.readAllLines(file);
    List<Step> steps = new ArrayList<>();
    // Each node of a simulated cluster has captured every entry.
    for (String line : name.startsWith("Simulation") ? new LinkedHashSet<>(lines) : lines) {
      byte[] entry = Base64.getDecoder().decode(line);
      RegistryState.Outcome outcome = state.apply(LogEntry.decode(entry), catalog[0]);
      CRC32 checksum = new CRC32();
      checksum.update(takeSnapshot(node));
      String code = outcome.failure() == null ? null : outcome.failure().getCode().name();
      steps.add(new Step(entry, node.getImage().epoch(), code, (int) checksum.getValue()));
    }
    return new RecordedLog(name, steps, takeSnapshot(node));
  }

  /** Release 0.1.0 has {@code takeSnapshot}, and later ones have {@code captureSnapshot}. */
  private static byte[] takeSnapshot(RegistryNode node) throws ReflectiveOperationException {
    try {
      return (byte[]) RegistryNode.class.getMethod("takeSnapshot").invoke(node);
    } catch (NoSuchMethodException _) {
      Object encoder = RegistryNode.class.getMethod("captureSnapshot").invoke(node);
      return (byte[]) ((Supplier<?>) encoder).get();
    }
  }
}
