package dev.genlock.history.file;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** The unit of a table. {@link Tables} gives the meaning of its fields. */
public record Block(int tag, long timeMicros, byte[] bytes) {
  /** Returns the blocks as one Zstandard frame. Frames can be concatenated. */
  public static byte[] encodeAll(List<Block> blocks) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(buffer, 1), 1 << 16))) {
      for (Block block : blocks) {
        output.writeInt(block.bytes.length);
        output.writeInt(block.tag);
        output.writeLong(block.timeMicros);
        output.write(block.bytes);
      }
    }
    return buffer.toByteArray();
  }

  /** Passes on the blocks of a file. */
  public static void decodeAll(byte[] file, Consumer<Block> consumer) throws IOException {
    if (file.length == 0) {
      return;
    }
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(file)), 1 << 16))) {
      for (byte[] length = input.readNBytes(Integer.BYTES);
          length.length > 0;
          length = input.readNBytes(Integer.BYTES)) {
        consumer.accept(
            new Block(
                input.readInt(),
                input.readLong(),
                input.readNBytes(ByteBuffer.wrap(length).getInt())));
      }
    }
  }
}
