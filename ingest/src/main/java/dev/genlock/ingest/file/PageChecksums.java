package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.location.DataLocation;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Verifies the optional checksums of Parquet pages, which DuckDB and the libraries of tables
 * ignore.
 */
@SuppressWarnings("NullAway") // Thrift declares even the required fields of a message nullable.
final class PageChecksums {
  private PageChecksums() {}

  /** Reads {@code content}, which is {@code path} or its copy. */
  static void verifyChunks(DataLocation path, DataLocation content, List<ColumnMetaData> chunks) {
    for (ColumnMetaData chunk : chunks) {
      long offset =
          chunk.getDictionary_page_offset() > 0
              ? chunk.getDictionary_page_offset()
              : chunk.getData_page_offset();
      try (InputStream input = new BufferedInputStream(content.openInput(offset))) {
        verifyPages(path, input, chunk);
      } catch (IOException | IllegalArgumentException e) {
        throw invalidArgument(path + " cannot be read as Parquet: " + e);
      }
    }
  }

  /**
   * Ends at the first page without a checksum, because a writer gives one to all pages or to none.
   */
  private static void verifyPages(DataLocation path, InputStream input, ColumnMetaData chunk)
      throws IOException {
    for (long valueCount = 0; valueCount < chunk.getNum_values(); ) {
      PageHeader header = Util.readPageHeader(input);
      if (!header.isSetCrc()) {
        return;
      }
      CRC32 checksum = new CRC32();
      checksum.update(input.readNBytes(Math.max(0, header.getCompressed_page_size())));
      if ((int) checksum.getValue() != header.getCrc()) {
        throw invalidArgument(
            "%s: a page of column %s fails its checksum, so the file is damaged; copy or export it again"
                .formatted(path, formatValue(chunk.getPath_in_schema().getFirst())));
      }
      if (header.isSetData_page_header()) {
        valueCount += header.getData_page_header().getNum_values();
      } else if (header.isSetData_page_header_v2()) {
        valueCount += header.getData_page_header_v2().getNum_values();
      }
    }
  }
}
