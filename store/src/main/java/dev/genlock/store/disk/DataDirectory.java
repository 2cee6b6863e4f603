package dev.genlock.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.protocol.process.LogBounds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Owns the names of the data files and the identity file, whose format version covers them all. */
final class DataDirectory {
  static final String NAME = "data";

  private static final int FORMAT_VERSION = 1;
  private static final String BOUNDS_FILE = "bounds";
  private static final String SEGMENT_SUFFIX = ".log";
  private static final String SPARE_SUFFIX = ".spare";
  private static final String CHECKPOINT_SUFFIX = ".checkpoint";

  // Every format version keeps the first and the last line.
  private static final Pattern IDENTITY =
      Pattern.compile("(genlock-store-format=(\\d+)\n(.*))crc32c=(\\w{8})\n", Pattern.DOTALL);
  private static final Pattern IDENTITY_FIELDS =
      Pattern.compile("disk-id=(\\S+)\n(?:cluster-id=(.*)\n)?", Pattern.DOTALL);

  private final Path path;
  private final String diskId;
  private @Nullable String clusterId;

  private DataDirectory(Path path, String diskId, @Nullable String clusterId) {
    this.path = path;
    this.diskId = diskId;
    this.clusterId = clusterId;
  }

  /** Opens the data under {@code parent}, or creates it with a new disk id if there is none. */
  static DataDirectory open(Path parent) {
    Path path = parent.resolve(NAME);
    if (!Files.exists(path)) {
      // The rename makes creation atomic, so a missing file is always damage.
      DataDirectory created =
          new DataDirectory(parent.resolve(NAME + ".new"), UUID.randomUUID().toString(), null);
      DurableFiles.createDirectories(created.path);
      DurableFiles.replaceFile(
          created.path.resolve(BOUNDS_FILE), LogBounds.encodeFile(created.getSalt(), 0, 0));
      created.saveClusterId(null);
      DurableFiles.renamePath(created.path, path);
    }
    Path file = path.resolve("identity");
    Matcher identity = IDENTITY.matcher(new String(DurableFiles.readFile(file), UTF_8));
    if (!identity.matches() || !identity.group(4).equals(formatChecksum(identity.group(1)))) {
      throw DiskException.forCorruption(file, "its checksum does not match");
    }
    Matcher fields = IDENTITY_FIELDS.matcher(identity.group(3));
    if (!identity.group(2).equals(Integer.toString(FORMAT_VERSION)) || !fields.matches()) {
      throw DiskException.forRefusal(
          file,
          "it has format version %s, and this release reads version %d"
              .formatted(identity.group(2), FORMAT_VERSION));
    }
    return new DataDirectory(path, fields.group(1), fields.group(2));
  }

  LogBounds openBounds() {
    Path file = path.resolve(BOUNDS_FILE);
    try {
      return LogBounds.open(file, getSalt(), e -> DiskException.forIoError(file, e))
          .orElseThrow(
              () ->
                  DiskException.forCorruption(
                      file, "its size is wrong or no copy matches its checksum"));
    } catch (IOException e) {
      throw DiskException.forReadError(file, e);
    }
  }

  Path getPath() {
    return path;
  }

  String getDiskId() {
    return diskId;
  }

  @Nullable String getClusterId() {
    return clusterId;
  }

  void saveClusterId(@Nullable String newClusterId) {
    String body =
        "genlock-store-format="
            + FORMAT_VERSION
            + "\ndisk-id="
            + diskId
            + "\n"
            + (newClusterId == null ? "" : "cluster-id=" + newClusterId + "\n");
    String content = body + "crc32c=" + formatChecksum(body) + "\n";
    DurableFiles.replaceFile(path.resolve("identity"), content.getBytes(UTF_8));
    clusterId = newClusterId;
  }

  long getSalt() {
    return (long) diskId.hashCode() << 32;
  }

  /** Returns the segment whose first byte is at {@code startPosition} of the whole log. */
  RecordFile getSegment(long startPosition) {
    return new RecordFile(resolveFile(startPosition, SEGMENT_SUFFIX), getSalt() + startPosition);
  }

  RecordFile getCheckpoint(long fileId) {
    return new RecordFile(resolveFile(fileId, CHECKPOINT_SUFFIX), ~(getSalt() + fileId));
  }

  /** Returns the name that the segment at {@code startPosition} gets when it leaves the log. */
  Path getSpareSegment(long startPosition) {
    return resolveFile(startPosition, SPARE_SUFFIX);
  }

  List<Path> listSpareSegments() {
    return listFileNumbers(SPARE_SUFFIX).stream().map(this::getSpareSegment).toList();
  }

  List<Long> listSegmentPositions() {
    return listFileNumbers(SEGMENT_SUFFIX);
  }

  List<Long> listCheckpointIds() {
    return listFileNumbers(CHECKPOINT_SUFFIX);
  }

  private Path resolveFile(long number, String suffix) {
    return path.resolve(HexFormat.of().toHexDigits(number) + suffix);
  }

  private List<Long> listFileNumbers(String suffix) {
    return DurableFiles.listFiles(path).stream()
        .map(file -> file.getFileName().toString())
        .filter(Pattern.compile("[0-9a-f]{16}" + Pattern.quote(suffix)).asMatchPredicate())
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .sorted()
        .toList();
  }

  private static String formatChecksum(String text) {
    return HexFormat.of().toHexDigits(DiskRecord.computeChecksum(text.getBytes(UTF_8)));
  }
}
