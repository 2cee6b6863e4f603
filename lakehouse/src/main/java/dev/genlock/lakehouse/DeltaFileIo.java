package dev.genlock.lakehouse;

import dev.genlock.ingest.file.TableFileCheck;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.location.LocalLocation;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.io.IOUtils;

/** Gives Delta Kernel read access to {@link DataLocation}s. */
final class DeltaFileIo implements FileIO {
  @Override
  public CloseableIterator<FileStatus> listFrom(String path) throws IOException {
    DataLocation first = SeekableInput.parsePath(path);
    DataLocation directory = Objects.requireNonNull(first.getParent());
    List<FileEntry> entries = directory.listChildren();
    if (entries.isEmpty()) {
      throw new FileNotFoundException(directory + " has no files");
    }
    return Utils.toCloseableIterator(
        entries.stream()
            .filter(entry -> entry.getName().compareTo(first.getName()) >= 0)
            .map(DeltaFileIo::createStatus)
            .iterator());
  }

  @Override
  public FileStatus getFileStatus(String path) throws IOException {
    return createStatus(SeekableInput.readEntry(SeekableInput.parsePath(path)));
  }

  @Override
  public String resolvePath(String path) {
    return formatPath(SeekableInput.parsePath(path));
  }

  static String formatPath(DataLocation location) {
    return (location instanceof LocalLocation ? "file:" : "") + location.toAbsolute();
  }

  private static FileStatus createStatus(FileEntry entry) {
    return FileStatus.of(
        formatPath(entry.location()), entry.sizeBytes(), entry.lastModified().toEpochMilli());
  }

  @Override
  public InputFile newInputFile(String path, long sizeBytes) {
    DataLocation file = SeekableInput.parsePath(path);
    if (path.contains("/_delta_log/") && path.endsWith(".parquet")) {
      // A damaged checkpoint could name other files or partition values.
      TableFileCheck.verifyAllColumns(file);
    }
    return new InputFile() {
      @Override
      public long length() throws IOException {
        return sizeBytes > 0 ? sizeBytes : SeekableInput.readEntry(file).sizeBytes();
      }

      @Override
      public String path() {
        return path;
      }

      @Override
      public SeekableInputStream newStream() {
        return new FileStream(new SeekableInput(file));
      }
    };
  }

  @Override
  public Optional<String> getConf(String name) {
    return Optional.empty();
  }

  @Override
  public boolean mkdirs(String path) {
    throw createWriteError(path);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw createWriteError(path);
  }

  @Override
  public boolean delete(String path) {
    throw createWriteError(path);
  }

  @Override
  public void copyFileAtomically(String source, String target, boolean overwrite) {
    throw createWriteError(target);
  }

  private static RuntimeException createWriteError(String path) {
    return new UnsupportedOperationException("a reader must not change " + path);
  }

  private static final class FileStream extends SeekableInputStream {
    private final SeekableInput input;

    FileStream(SeekableInput input) {
      this.input = input;
    }

    @Override
    public long getPos() {
      return input.getPosition();
    }

    @Override
    public void seek(long position) throws IOException {
      input.seek(position);
    }

    @Override
    public void readFully(byte[] buffer, int offset, int length) throws IOException {
      IOUtils.readFully(input, buffer, offset, length);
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
  }
}
