package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/** A segment of a Ratis log that is not running. An open one has no last index in its name. */
record SegmentFile(Path path, long startIndex, boolean open) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-\\d+)");

  /**
   * The valid prefix of a segment.
   *
   * @param defect why the next entry is invalid, or null if only zeros or the file's end follow
   */
  record Content(List<LogEntryProto> entries, @Nullable String defect) {
    /** Returns the length of the header and of each entry with its length prefix and checksum. */
    long countBytes() {
      return SegmentedRaftLogFormat.getHeaderLength()
          + entries.stream()
              .mapToLong(
                  entry -> CodedOutputStream.computeMessageSizeNoTag(entry) + (long) Integer.BYTES)
              .sum();
    }
  }

  /** Returns the segments in {@code directory}, the oldest first. */
  static List<SegmentFile> listSegments(Path directory) throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    for (Path path : DirectorySync.listDirectory(directory)) {
      Matcher name = NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        boolean open = name.group(1) != null;
        segments.add(new SegmentFile(path, Long.parseLong(name.group(open ? 1 : 2)), open));
      }
    }
    segments.sort(Comparator.comparingLong(SegmentFile::startIndex));
    return segments;
  }

  /** Reads with Ratis's own reader, and changes nothing. */
  Content readContent() throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    try {
      // Matching the name of an empty file would delete it.
      if (Files.size(path) > 0) {
        LogSegment.readSegmentFile(
            path.toFile(),
            LogSegmentPath.matchLogSegment(path).getStartEnd(),
            RatisProperties.MAX_RECORD_SIZE,
            CorruptionPolicy.EXCEPTION,
            null,
            entries::add);
      }
      return new Content(entries, null);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException | IllegalStateException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      return new Content(entries, e.toString());
    }
  }

  /** Returns the path of this segment if it were closed after {@code entryCount} entries. */
  Path getClosedPath(int entryCount) {
    return path.resolveSibling("log_%d-%d".formatted(startIndex, startIndex + entryCount - 1));
  }
}
