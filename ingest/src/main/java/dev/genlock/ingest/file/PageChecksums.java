package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the optional checksums of Parquet pages, which DuckDB ignores. */
@SuppressWarnings("NullAway") // Thrift declares even the required fields of a message nullable.
final class PageChecksums {
  private PageChecksums() {}

  static void verifyChunks(DataFile path, List<ColumnMetaData> chunks) {
    try (FileChannel channel = FileChannel.open(path.localPath())) {
      for (ColumnMetaData chunk : chunks) {
        if (!isChunkIntact(channel, chunk)) {
          throw invalidArgument(
              "%s: a page of column %s fails its checksum, so the file is damaged; copy or export it again"
                  .formatted(path, formatValue(chunk.getPath_in_schema().getFirst())));
        }
      }
    } catch (IOException e) {
      throw invalidArgument(path + " cannot be read as Parquet: " + e);
    }
  }

  /**
   * Returns true if the page checksums of {@code chunk} match. The check ends at the first page
   * without a checksum, because a Parquet writer gives one to all pages or to none.
   */
  private static boolean isChunkIntact(FileChannel channel, ColumnMetaData chunk)
      throws IOException {
    channel.position(
        chunk.getDictionary_page_offset() > 0
            ? chunk.getDictionary_page_offset()
            : chunk.getData_page_offset());
    InputStream input = new BufferedInputStream(Channels.newInputStream(channel));
    for (long valueCount = 0; valueCount < chunk.getNum_values(); ) {
      PageHeader header = Util.readPageHeader(input);
      if (!header.isSetCrc()) {
        break;
      }
      CRC32 checksum = new CRC32();
      checksum.update(input.readNBytes(Math.max(0, header.getCompressed_page_size())));
      if ((int) checksum.getValue() != header.getCrc()) {
        return false;
      }
      if (header.isSetData_page_header()) {
        valueCount += header.getData_page_header().getNum_values();
      } else if (header.isSetData_page_header_v2()) {
        valueCount += header.getData_page_header_v2().getNum_values();
      }
    }
    return true;
  }
}
