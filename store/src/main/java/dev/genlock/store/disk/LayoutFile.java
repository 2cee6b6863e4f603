package dev.genlock.store.disk;

import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.migration.ImageConversion;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The saved {@link ClusterLayout} and {@link RegistryPosition}, each in a file after its CRC-32C.
 */
final class LayoutFile {
  private static final byte LAYOUT_FORMAT = 2;
  private static final byte POSITION_FORMAT = 1;
  private static final String NAME = "layout";
  private static final String POSITION_NAME = "registry-position";

  private LayoutFile() {}

  static void writeLayout(DataDirectory directory, ClusterLayout layout) {
    writeBody(directory, NAME, MessageCodec.encodeVersioned(LAYOUT_FORMAT, layout));
  }

  static void writePosition(DataDirectory directory, RegistryPosition position) {
    writeBody(directory, POSITION_NAME, MessageCodec.encodeVersioned(POSITION_FORMAT, position));
  }

  static void copyLayout(DataDirectory source, DataDirectory target) {
    byte[] body = readBody(source, NAME);
    if (body != null) {
      writeBody(target, NAME, body);
    }
  }

  private static void writeBody(DataDirectory directory, String name, byte[] body) {
    DurableFiles.replaceFile(
        directory.getPath().resolve(name),
        ByteBuffer.allocate(Integer.BYTES + body.length)
            .putInt(DiskRecord.computeChecksum(body))
            .put(body)
            .array());
  }

  /** Returns null if the file is absent or damaged. The other nodes have the same layout. */
  static @Nullable ClusterLayout readLayout(DataDirectory directory) {
    byte[] body = readBody(directory, NAME);
    if (body == null) {
      return null;
    }
    if (body[0] >= LAYOUT_FORMAT) {
      return MessageCodec.decodeVersioned(LAYOUT_FORMAT, body, ClusterLayout.class);
    }
    ObjectNode layout = MessageCodec.decodeVersioned(LAYOUT_FORMAT, body, ObjectNode.class);
    ImageConversion.convertImage(layout.get("tables").asObject());
    return MessageCodec.decodeTree(layout, ClusterLayout.class);
  }

  /** A directory of release 0.2.0 has only the epoch of its layout. */
  static RegistryPosition readPosition(DataDirectory directory) {
    byte[] body = readBody(directory, POSITION_NAME);
    if (body != null) {
      return MessageCodec.decodeVersioned(POSITION_FORMAT, body, RegistryPosition.class);
    }
    ClusterLayout layout = readLayout(directory);
    return layout == null ? RegistryPosition.NONE : new RegistryPosition(null, layout.getEpoch());
  }

  private static byte @Nullable [] readBody(DataDirectory directory, String name) {
    Path file = directory.getPath().resolve(name);
    if (!Files.exists(file)) {
      return null;
    }
    byte[] content = DurableFiles.readFile(file);
    if (content.length > Integer.BYTES) {
      byte[] body = Arrays.copyOfRange(content, Integer.BYTES, content.length);
      if (ByteBuffer.wrap(content).getInt() == DiskRecord.computeChecksum(body)) {
        return body;
      }
    }
    return null;
  }
}
