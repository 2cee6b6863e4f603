package dev.genlock.lakehouse;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Gives Iceberg read access to {@link DataLocation}s. */
final class IcebergFileIo implements FileIO {
  private static final long serialVersionUID = 1L;

  @Override
  public InputFile newInputFile(String location) {
    return new LocationFile(location);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw new UnsupportedOperationException("a reader must not write " + path);
  }

  @Override
  public void deleteFile(String path) {
    throw new UnsupportedOperationException("a reader must not delete " + path);
  }

  private record LocationFile(String location) implements InputFile {
    @Override
    public long getLength() {
      try {
        return SeekableInput.readEntry(SeekableInput.parsePath(location)).sizeBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean exists() {
      try {
        return SeekableInput.parsePath(location).findEntry() != null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public SeekableInputStream newStream() {
      SeekableInput input = new SeekableInput(SeekableInput.parsePath(location));
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return input.getPosition();
        }

        @Override
        public void seek(long position) throws IOException {
          input.seek(position);
        }

        @Override
        public int read() throws IOException {
          return input.read();
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          return input.read(buffer, offset, length);
        }

        @Override
        public void close() throws IOException {
          input.close();
        }
      };
    }
  }
}
