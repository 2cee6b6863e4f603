package dev.genlock.store.disk;

import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.RegistryPosition;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The saved {@link ClusterLayout} and {@link RegistryPosition}, each in a file after its CRC-32C.
 */
final class LayoutFile {
  private static final byte FORMAT_VERSION = 1;
  private static final String NAME = "layout";
  private static final String POSITION_NAME = "registry-position";

  private LayoutFile() {}

  static void writeLayout(DataDirectory directory, ClusterLayout layout) {
    writeValue(directory, NAME, layout);
  }

  static void writePosition(DataDirectory directory, RegistryPosition position) {
    writeValue(directory, POSITION_NAME, position);
  }

  private static void writeValue(DataDirectory directory, String name, Object value) {
    byte[] body = MessageCodec.encodeVersioned(FORMAT_VERSION, value);
    DurableFiles.replaceFile(
        directory.getPath().resolve(name),
        ByteBuffer.allocate(Integer.BYTES + body.length)
            .putInt(DiskRecord.computeChecksum(body))
            .put(body)
            .array());
  }

  /** Returns null if the file is absent or damaged. The other nodes have the same layout. */
  static @Nullable ClusterLayout readLayout(DataDirectory directory) {
    return readValue(directory, NAME, ClusterLayout.class);
  }

  /** A directory of release 0.2.0 has only the epoch of its layout. */
  static RegistryPosition readPosition(DataDirectory directory) {
    RegistryPosition position = readValue(directory, POSITION_NAME, RegistryPosition.class);
    if (position != null) {
      return position;
    }
    ClusterLayout layout = readLayout(directory);
    return layout == null ? RegistryPosition.NONE : new RegistryPosition(null, layout.getEpoch());
  }

  private static <T> @Nullable T readValue(DataDirectory directory, String name, Class<T> type) {
    Path file = directory.getPath().resolve(name);
    if (!Files.exists(file)) {
      return null;
    }
    byte[] content = DurableFiles.readFile(file);
    if (content.length > Integer.BYTES) {
      byte[] body = Arrays.copyOfRange(content, Integer.BYTES, content.length);
      if (ByteBuffer.wrap(content).getInt() == DiskRecord.computeChecksum(body)) {
        return MessageCodec.decodeVersioned(FORMAT_VERSION, body, type);
      }
    }
    return null;
  }
}
