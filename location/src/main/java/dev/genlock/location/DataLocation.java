package dev.genlock.location;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The immutable name of a file or directory, either local or in S3. {@code toString} returns a text
 * that {@link #parse} accepts. Reading a missing file throws {@link NoSuchFileException}.
 *
 * <p>A write is atomic and durable, and creates the parent directories. In S3, a directory exists
 * for as long as some key starts with its name and a slash.
 */
public sealed interface DataLocation permits LocalLocation, S3Location {
  /** Writes the content of a file. */
  @FunctionalInterface
  interface FileProducer {
    /** Creates the local file {@code temporaryFile}, which does not exist yet. */
    void produceFile(Path temporaryFile) throws IOException;
  }

  /**
   * Parses a local path or {@code s3://BUCKET/KEY}, without any I/O.
   *
   * @throws GenlockException if {@code text} is empty or has another scheme
   */
  static DataLocation parse(String text) {
    if (text.isEmpty()) {
      throw invalidArgument("a file name is empty");
    }
    Matcher uri = Pattern.compile("(?s)([a-zA-Z][a-zA-Z0-9+.-]*:/+)(.*)").matcher(text);
    if (!uri.matches()) {
      try {
        return of(Path.of(text));
      } catch (InvalidPathException e) {
        throw invalidArgument(text + " is not a valid file name: " + e.getMessage());
      }
    }
    if (!uri.group(1).equalsIgnoreCase("s3://")) {
      throw invalidArgument(
          "%s has the unsupported scheme %s; use a local path or s3://BUCKET/PATH"
              .formatted(text, uri.group(1)));
    }
    return S3Location.parseBucketAndKey(uri.group(2));
  }

  static DataLocation of(Path path) {
    return new LocalLocation(path);
  }

  /** Returns the location of {@code relativePath}, whose names are separated by slashes. */
  DataLocation resolve(String relativePath);

  /** Returns null for a root, a bucket, or a relative path of one name. */
  @Nullable DataLocation getParent();

  /** Returns the last name, which is empty for a root or a bucket. */
  String getName();

  /** Returns the root, the bucket or the current directory, from which the names lead here. */
  DataLocation getRoot();

  List<String> listNames();

  /** Returns the absolute location without {@code .} and {@code ..}, without any I/O. */
  DataLocation toAbsolute();

  /** Returns the absolute location without symbolic links. A local one must exist. */
  DataLocation resolveLinks() throws IOException;

  /** Returns the attributes of this file or directory, or null if it does not exist. */
  @Nullable FileEntry findEntry() throws IOException;

  /** Returns the entries of this directory in order of their names; none if it does not exist. */
  List<FileEntry> listChildren() throws IOException;

  /** Returns the files at any depth below this directory; none if it does not exist. */
  default List<FileEntry> listFiles() throws IOException {
    List<FileEntry> files = new ArrayList<>();
    for (FileEntry child : listChildren()) {
      files.addAll(child.isDirectory() ? child.location().listFiles() : List.of(child));
    }
    return files;
  }

  default InputStream openInput() throws IOException {
    return openInput(0);
  }

  /** Opens the bytes from {@code offset} on, which is 0 or less than the file's size. */
  InputStream openInput(long offset) throws IOException;

  default byte[] readBytes() throws IOException {
    try (InputStream input = openInput()) {
      return input.readAllBytes();
    }
  }

  /** Returns this file if it is local, and otherwise a copy in {@code java.io.tmpdir}. */
  LocalFile fetchLocalFile() throws IOException;

  /** Creates or replaces this file. */
  void writeFile(FileProducer producer) throws IOException;

  default void writeBytes(byte[] content) throws IOException {
    writeFile(file -> Files.write(file, content));
  }

  /** Creates this file unless it exists. Among concurrent callers, at most one gets true. */
  boolean createFile(FileProducer producer) throws IOException;

  default boolean createBytes(byte[] content) throws IOException {
    return createFile(file -> Files.write(file, content));
  }

  /** Creates this file without content, for {@link #fillFile}. It does nothing in S3. */
  void reserveFile() throws IOException;

  /**
   * Durably writes the content of a reserved file, or deletes it on a failure. Not atomic.
   *
   * @throws NoSuchFileException if a local file has been deleted since, which leaves no copy
   */
  void fillFile(byte[] content) throws IOException;

  /**
   * Creates or replaces this file with the content of {@code original}, which must not change any
   * more. It is a hard link within a file system, and the server makes the copy within S3.
   */
  default void copyFrom(DataLocation original) throws IOException {
    writeFile(
        file -> {
          try (InputStream input = original.openInput()) {
            Files.copy(input, file);
          }
        });
  }

  /** Durably deletes this file or empty directory, if it exists. */
  void deleteFile() throws IOException;

  /** Deletes this directory and everything below it, if it exists. Not atomic. */
  void deleteDirectory() throws IOException;
}
