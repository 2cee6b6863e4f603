package dev.genlock.location;

import dev.genlock.location.FileEntry.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A path of the local file system. A write goes through a file {@code .genlock-*.tmp} in the same
 * directory, which a crash can leave behind.
 */
public record LocalLocation(Path path) implements DataLocation {
  @Override
  public DataLocation resolve(String relativePath) {
    return new LocalLocation(path.resolve(relativePath));
  }

  @Override
  public @Nullable DataLocation getParent() {
    Path parent = path.getParent();
    return parent == null ? null : new LocalLocation(parent);
  }

  @Override
  public String getName() {
    return Objects.toString(path.getFileName(), "");
  }

  @Override
  public DataLocation getRoot() {
    return new LocalLocation(Objects.requireNonNullElse(path.getRoot(), Path.of("")));
  }

  @Override
  public List<String> listNames() {
    List<String> names = new ArrayList<>();
    path.forEach(name -> names.add(name.toString()));
    return names;
  }

  @Override
  public DataLocation toAbsolute() {
    return new LocalLocation(path.toAbsolutePath().normalize());
  }

  @Override
  public DataLocation resolveLinks() throws IOException {
    return new LocalLocation(path.toRealPath());
  }

  @Override
  public @Nullable FileEntry findEntry() throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (attributes.isSymbolicLink() && Files.exists(path)) {
        attributes = Files.readAttributes(path, BasicFileAttributes.class);
      }
    } catch (NoSuchFileException e) {
      return null;
    }
    return new FileEntry(
        this,
        getKind(attributes),
        attributes.size(),
        attributes.lastModifiedTime().toInstant(),
        attributes.fileKey() + " " + attributes.size() + " " + attributes.lastModifiedTime());
  }

  private static Kind getKind(BasicFileAttributes attributes) {
    if (attributes.isRegularFile()) {
      return Kind.FILE;
    }
    if (attributes.isDirectory()) {
      return Kind.DIRECTORY;
    }
    return attributes.isSymbolicLink() ? Kind.DANGLING_LINK : Kind.SPECIAL;
  }

  @Override
  public List<FileEntry> listChildren() throws IOException {
    List<FileEntry> entries = new ArrayList<>();
    for (Path child : listPaths()) {
      FileEntry entry = new LocalLocation(child).findEntry();
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private List<Path> listPaths() throws IOException {
    try (Stream<Path> children = Files.list(path)) {
      return children.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public InputStream openInput(long offset) throws IOException {
    return offset == 0
        ? Files.newInputStream(path)
        : Channels.newInputStream(Files.newByteChannel(path).position(offset));
  }

  @Override
  public LocalFile fetchLocalFile() throws IOException {
    if (findEntry() == null) {
      throw new NoSuchFileException(toString());
    }
    return new LocalFile(path, false);
  }

  @Override
  public void writeFile(FileProducer producer) throws IOException {
    publishFile(producer, file -> Files.move(file, path, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public boolean createFile(FileProducer producer) throws IOException {
    boolean[] isCreated = {true};
    publishFile(
        producer,
        file -> {
          try {
            // Unlike a rename, a link fails atomically if its name exists.
            Files.createLink(path, file);
          } catch (FileAlreadyExistsException e) {
            isCreated[0] = false;
          }
        });
    return isCreated[0];
  }

  @Override
  public void reserveFile() throws IOException {
    createDirectories(getDirectory(path));
    Files.createFile(path);
  }

  @Override
  public void fillFile(byte[] content) throws IOException {
    try {
      Files.write(path, content, StandardOpenOption.WRITE);
      syncPath(path);
      syncPath(getDirectory(path));
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  @Override
  public void copyFrom(DataLocation original) throws IOException {
    createDirectories(getDirectory(path));
    if (original instanceof LocalLocation(Path originalPath)
        && Files.getFileStore(originalPath).equals(Files.getFileStore(getDirectory(path)))) {
      writeFile(file -> Files.createLink(file, originalPath));
    } else {
      DataLocation.super.copyFrom(original);
    }
  }

  private void publishFile(FileProducer producer, FileProducer publisher) throws IOException {
    Path directory = getDirectory(path);
    createDirectories(directory);
    Path temporaryFile = directory.resolve(".genlock-" + UUID.randomUUID() + ".tmp");
    try {
      producer.produceFile(temporaryFile);
      syncPath(temporaryFile);
      publisher.produceFile(temporaryFile);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
  }

  @Override
  public void deleteFile() throws IOException {
    if (Files.deleteIfExists(path)) {
      syncPath(getDirectory(path));
    }
  }

  @Override
  public void deleteDirectory() throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listPaths()) {
        new LocalLocation(child).deleteDirectory();
      }
    }
    deleteFile();
  }

  private static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getDirectory(directory));
      Files.createDirectories(directory);
      syncPath(getDirectory(directory));
    }
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
