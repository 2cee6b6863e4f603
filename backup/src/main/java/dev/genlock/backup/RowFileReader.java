package dev.genlock.backup;

import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.transport.Connection;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;

/** Splits the output of a {@link RowFileWriter} into its blocks, which it does not verify. */
final class RowFileReader {
  private static final int BUFFER_BYTES = 64 << 10;

  private RowFileReader() {}

  /**
   * Reads {@code content}, that of {@code file}, to its end.
   *
   * @throws GenlockException if it is truncated or has an invalid block length
   */
  static void readBlocks(DataLocation file, InputStream content, Consumer<byte[]> consumer)
      throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(content, BUFFER_BYTES))) {
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        if (length < 0 || length > Connection.MAX_FRAME_BYTES) {
          throw BackupDirectory.createDamageError(file, "it has a block of length " + length);
        }
        byte[] block = new byte[length];
        input.readFully(block);
        consumer.accept(block);
      }
      input.transferTo(OutputStream.nullOutputStream());
    } catch (EOFException e) {
      throw BackupDirectory.createDamageError(file, "it is truncated");
    } catch (IOException e) {
      throw BackupDirectory.createReadError(file, e);
    }
  }
}
