package dev.genlock.lakehouse;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.TableFileCheck;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Refuses the files of an Iceberg table that the library would misread without an error. */
final class IcebergFileChecks {
  private IcebergFileChecks() {}

  /**
   * Avro takes a truncated block for the end of its file, and no file states the length of the
   * manifest list. So its counts of files are compared with the snapshot's.
   */
  static void checkManifestList(Snapshot snapshot, FileIO fileIo) {
    List<ManifestFile> manifests;
    try {
      manifests = snapshot.allManifests(fileIo);
    } catch (GenlockException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "the manifest list " + snapshot.manifestListLocation() + " is damaged or missing", e);
    }
    for (ManifestFile manifest : manifests) {
      checkAvroFile(
          fileIo.newInputFile(manifest.path()),
          manifest.length(),
          Stream.of(
                  manifest.addedFilesCount(),
                  manifest.existingFilesCount(),
                  manifest.deletedFilesCount())
              .filter(Objects::nonNull)
              .mapToLong(Integer::longValue)
              .sum());
    }
    checkFileCount(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP, snapshot.dataManifests(fileIo));
    checkFileCount(
        snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP, snapshot.deleteManifests(fileIo));
  }

  /** Both counts are optional in version 1 of the table format. */
  private static void checkFileCount(
      Snapshot snapshot, String property, List<ManifestFile> manifests) {
    String total = snapshot.summary() == null ? null : snapshot.summary().get(property);
    long fileCount = 0;
    for (ManifestFile manifest : manifests) {
      if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
        return;
      }
      fileCount += manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    if (total != null && fileCount < Long.parseLong(total)) {
      throw invalidArgument(
          "%s is truncated: it lists %d files, but the snapshot's %s is %s; copy it again, or name another snapshot"
              .formatted(snapshot.manifestListLocation(), fileCount, property, total));
    }
  }

  /**
   * Another length than the stated one does not prove damage, because {@code rewrite_table_path}
   * keeps the old lengths of the files that it rewrites. The records are counted then.
   */
  private static void checkAvroFile(InputFile file, long statedLength, long statedRecordCount) {
    if (file.getLength() == statedLength) {
      return;
    }
    long recordCount = 0;
    Exception failure = null;
    try (InputStream input = file.newStream();
        DataFileStream<Object> records = new DataFileStream<>(input, new GenericDatumReader<>())) {
      for (; records.hasNext(); recordCount++) {
        records.next();
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    if (failure != null || recordCount < statedRecordCount) {
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is damaged: only %d of its %d records can be read; copy it again, or name another snapshot"
              .formatted(file.location(), recordCount, statedRecordCount),
          failure);
    }
  }

  /** A truncated file of another format fails on its footer or checksum. */
  private static void checkTruncation(ContentFile<?> file, FileIO fileIo) {
    if (file.format() == FileFormat.AVRO) {
      checkAvroFile(
          fileIo.newInputFile(file.location()), file.fileSizeInBytes(), file.recordCount());
    }
  }

  static void checkDeleteFile(DeleteFile file, Schema schema, FileIO fileIo) {
    checkTruncation(file, fileIo);
    if (file.format() == FileFormat.PARQUET) {
      TableFileCheck.verifyAllColumns(SeekableInput.parsePath(file.location()));
    }
    for (int fieldId : Objects.requireNonNullElse(file.equalityFieldIds(), List.<Integer>of())) {
      // The library's keys of a fixed type share one array, and it reads a nested key as null.
      Type type = schema.findType(fieldId);
      boolean isNested = type != null && schema.asStruct().field(fieldId) == null;
      if (isNested || type instanceof Types.FixedType) {
        throw invalidArgument(
            "%s has equality deletes on the %s column %s, which cannot be applied; compact the table, as with rewrite_data_files"
                .formatted(
                    file.location(), isNested ? "nested" : type, schema.findColumnName(fieldId)));
      }
    }
  }

  /** Verifies the columns of {@code readSchema}, and returns the check of their values. */
  static TableFileCheck checkDataFile(
      DataFile file, Schema readSchema, @Nullable NameMapping nameMapping, FileIO fileIo) {
    checkTruncation(file, fileIo);
    if (file.format() != FileFormat.PARQUET) {
      return TableFileCheck.NONE;
    }
    List<TableFileCheck.ReadColumn> columns = new ArrayList<>();
    for (Types.NestedField field : readSchema.columns()) {
      MappedField mapped = nameMapping == null ? null : nameMapping.find(field.fieldId());
      columns.add(
          new TableFileCheck.ReadColumn(
              mapped == null ? List.of(field.name()) : mapped.names(), field.fieldId()));
    }
    return TableFileCheck.verifyColumns(SeekableInput.parsePath(file.location()), columns);
  }
}
