package dev.genlock.store.disk;

import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.codec.MessageCodec;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The saved {@link ClusterLayout}, after its CRC-32C. Only a salvage reads it. */
final class LayoutFile {
  private static final byte FORMAT_VERSION = 1;
  private static final String NAME = "layout";

  private LayoutFile() {}

  static void writeLayout(DataDirectory directory, ClusterLayout layout) {
    byte[] body = MessageCodec.encodeVersioned(FORMAT_VERSION, layout);
    DurableFiles.replaceFile(
        directory.getPath().resolve(NAME),
        ByteBuffer.allocate(Integer.BYTES + body.length)
            .putInt(DiskRecord.computeChecksum(body))
            .put(body)
            .array());
  }

  /** Returns null if the file is absent or damaged. The other nodes have the same layout. */
  static @Nullable ClusterLayout readLayout(DataDirectory directory) {
    Path file = directory.getPath().resolve(NAME);
    if (!Files.exists(file)) {
      return null;
    }
    byte[] content = DurableFiles.readFile(file);
    if (content.length > Integer.BYTES) {
      byte[] body = Arrays.copyOfRange(content, Integer.BYTES, content.length);
      if (ByteBuffer.wrap(content).getInt() == DiskRecord.computeChecksum(body)) {
        return MessageCodec.decodeVersioned(FORMAT_VERSION, body, ClusterLayout.class);
      }
    }
    return null;
  }
}
