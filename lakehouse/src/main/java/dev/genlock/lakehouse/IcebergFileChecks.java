package dev.genlock.lakehouse;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.file.TableFileCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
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
    try {
      snapshot.allManifests(fileIo);
    } catch (GenlockException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "the manifest list " + snapshot.manifestListLocation() + " is damaged or missing", e);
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

  static void checkDeleteFile(DeleteFile file, Schema schema) {
    IcebergFileIo.checkLength(file.location(), file.fileSizeInBytes());
    if (file.format() == FileFormat.PARQUET) {
      TableFileCheck.verifyAllColumns(SeekableInput.parsePath(file.location()));
    }
    for (int fieldId : Objects.requireNonNullElse(file.equalityFieldIds(), List.<Integer>of())) {
      // The library's set of deleted keys shares one array, so only the last key would be deleted.
      if (schema.findType(fieldId) instanceof Types.FixedType type) {
        throw invalidArgument(
            "%s has equality deletes on the column %s of type %s, which cannot be applied; compact the table, as with rewrite_data_files"
                .formatted(file.location(), schema.findColumnName(fieldId), type));
      }
    }
  }

  /** Verifies the columns of {@code readSchema}, and returns the check of their values. */
  static TableFileCheck checkDataFile(
      DataFile file, Schema readSchema, @Nullable NameMapping nameMapping) {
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
