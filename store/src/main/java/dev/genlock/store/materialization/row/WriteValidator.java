package dev.genlock.store.materialization.row;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.table.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks every row of a write before any is accepted. */
public final class WriteValidator {
  private WriteValidator() {}

  public static void validate(
      ClientRequest.Write write,
      Keyspace keyspace,
      GenerationIndex generations,
      long clusterTimeMicros) {
    byte[] block = write.rows();
    ClientRequest.Writer writer = write.writer();
    IndexedSource loadedSource =
        write.kind() == ClientRequest.WriteKind.REPLACE
            ? checkLoad(generations, writer == null ? 0 : writer.token())
            : null;
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      IndexedSource source = getSource(generations, rows.getTableId());
      SourceGeneration generation = source.generation();
      if (generation.keyspaceId() != keyspace.id() || rows.getKeyLength() > Table.MAX_KEY_LENGTH) {
        throw GenlockException.invalidArgument(
            "a key of %s with %d bytes does not belong to the keyspace of shard %d"
                .formatted(source.getName(), rows.getKeyLength(), write.shardId()));
      }
      int shardId =
          keyspace.getShardId(KeyHash.compute(block, rows.getKeyOffset(), rows.getKeyLength()));
      if (shardId != write.shardId()) {
        throw new GenlockException(
            ErrorCode.NOT_PRIMARY,
            "a key of shard " + shardId + " was sent to shard " + write.shardId());
      }
      source.keyCodec().validate(block, rows.getKeyOffset(), rows.getKeyLength());
      validateRow(source, rows, write.kind());
      EventValidator.checkRow(source, rows, write.kind());
      checkTime(
          source,
          "event time",
          RowHeader.getEventTimeMicros(block, rows.getRowOffset()),
          clusterTimeMicros);
      checkTime(source, "order time", getOrderMicros(rows), clusterTimeMicros);
      checkTime(
          source,
          "created time",
          RowHeader.getCreatedTimeMicros(block, rows.getRowOffset()),
          clusterTimeMicros);
      if (write.kind() == ClientRequest.WriteKind.OVERWRITE) {
        checkCorrectionNumber(source, rows, clusterTimeMicros);
      }
      if (loadedSource == null) {
        checkWriter(source, writer);
      } else {
        checkLoadedRow(loadedSource, rows);
      }
    }
    if (write.kind() == ClientRequest.WriteKind.OVERWRITE
        && (write.correctionEpoch() <= 0 || write.correctionEpoch() > write.epoch())) {
      throw GenlockException.invalidArgument(
          "correctionEpoch must be from 1 to the write's epoch %d, but is %d"
              .formatted(write.epoch(), write.correctionEpoch()));
    }
  }

  /** Returns the unretired source generation with the id {@code sourceId}, or throws. */
  static IndexedSource getSource(GenerationIndex generations, int sourceId) {
    IndexedSource source = generations.findSource(sourceId);
    if (source == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the source generation with table id " + sourceId + " is retired or does not exist");
    }
    return source;
  }

  /** Returns the source whose LOADING version has the table id {@code token}, or throws. */
  static IndexedSource checkLoad(GenerationIndex generations, long token) {
    IndexedSource source = generations.findSourceOfVersion((int) token);
    DataVersion staged = source == null ? null : source.staged();
    if (source == null
        || staged == null
        || staged.tableId() != token
        || staged.state() != DataVersion.State.LOADING) {
      throw new GenlockException(
          ErrorCode.WRITER_FENCED,
          "the load with token %d has ended: it was replaced by a newer load or rollback, failed, or was sealed"
              .formatted(token));
    }
    return source;
  }

  /**
   * Refuses a correction that would replace the loaded rows of a data version which is newer than
   * its {@code epoch}. It was prepared against the rows of another version.
   */
  static void checkCorrection(GenerationIndex generations, RowBlockReader rows, long epoch) {
    while (rows.next()) {
      IndexedSource source = generations.findSource(RowExpander.getTableId(rows.getTableId()));
      if (source != null
          && rows.getRowLength() > 0
          && source.served().stateEpoch() > epoch
          && getOrderMicros(rows) <= source.served().asOfMicros()) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "%s switched to data version %d during the correction; check the rows, and correct those that are still wrong under a new idempotency key"
                .formatted(source.getName(), source.served().number()));
      }
    }
  }

  /** Restored rows ignore the as-of times of data versions, so the end of a restore fences them. */
  static void checkRestore(GenerationIndex generations, RowBlockReader rows) {
    while (rows.next()) {
      IndexedSource source = generations.findSource(rows.getTableId());
      if (source != null && !source.generation().restoring()) {
        throw new GenlockException(
            ErrorCode.WRITER_FENCED,
            "no restore of %s is in progress; another run of the command may have finished it"
                .formatted(source.getName()));
      }
    }
  }

  private static void validateRow(
      IndexedSource source, RowBlockReader rows, ClientRequest.WriteKind kind) {
    byte[] block = rows.getBuffer();
    int offset = rows.getRowOffset();
    if (kind == ClientRequest.WriteKind.RESTORE || kind == ClientRequest.WriteKind.OVERWRITE) {
      byte[] row = RowTrailer.removeTrailer(block, offset, rows.getRowLength());
      source.layout().validate(row, 0, row.length);
    } else {
      source.layout().validate(block, offset, rows.getRowLength());
    }
    if (kind == ClientRequest.WriteKind.OVERWRITE
        && (!RowTrailer.isCorrection(block, offset, rows.getRowLength())
            || getOrderMicros(rows) < RowHeader.getEventTimeMicros(block, offset))) {
      throw GenlockException.invalidArgument(
          "a row of a correction of %s lacks a correction number, or is ordered before its event time"
              .formatted(source.getName()));
    } else if (kind == ClientRequest.WriteKind.REPLACE && StreamOrigin.isPresent(block, offset)) {
      throw GenlockException.invalidArgument(
          "a row of the load of " + source.getName() + " has stream origin");
    }
  }

  /**
   * Numbers follow the epochs, which stay far below the time. That bound rises, so a later
   * correction can always exceed a stored number.
   */
  private static void checkCorrectionNumber(
      IndexedSource source, RowBlockReader row, long clusterTimeMicros) {
    long number =
        RowTrailer.getCorrectionNumber(row.getBuffer(), row.getRowOffset(), row.getRowLength());
    if (number > clusterTimeMicros) {
      throw GenlockException.invalidArgument(
          "a correction of %s has the number %d, which no preparation returns; prepare it again"
              .formatted(source.getName(), number));
    }
  }

  private static long getOrderMicros(RowBlockReader row) {
    return RowTrailer.getOrderMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength());
  }

  private static void checkLoadedRow(IndexedSource source, RowBlockReader row) {
    long asOfMicros = Objects.requireNonNull(source.staged()).asOfMicros();
    long eventTimeMicros = RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset());
    if (row.getTableId() != source.getId()) {
      throw GenlockException.invalidArgument(
          "the load of " + source.getName() + " has a row of table " + row.getTableId());
    } else if (eventTimeMicros > asOfMicros) {
      throw GenlockException.invalidArgument(
          "a row of %s has event time %s, which is after the load's as-of time %s"
              .formatted(
                  source.getName(),
                  Timestamps.format(eventTimeMicros),
                  Timestamps.format(asOfMicros)));
    }
  }

  private static void checkTime(
      IndexedSource source, String field, long timeMicros, long clusterTimeMicros) {
    if (timeMicros > clusterTimeMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw GenlockException.invalidArgument(
          "a row of %s has %s %s, which is more than %d s after cluster time %s"
              .formatted(
                  source.getName(),
                  field,
                  Timestamps.format(timeMicros),
                  TimeLimits.MAX_FUTURE_MICROS / 1_000_000,
                  Timestamps.format(clusterTimeMicros)));
    }
  }

  /** Checks the token again for the remaining rows of a write that has waited in a queue. */
  static void checkSession(
      GenerationIndex generations, RowBlockReader rows, ClientRequest.Writer writer) {
    for (int checkedId = 0; rows.next(); checkedId = rows.getTableId()) {
      if (rows.getTableId() != checkedId) {
        checkWriter(getSource(generations, rows.getTableId()), writer);
      }
    }
  }

  /** The node has renewed its image if the token is above its epoch, so it knows every session. */
  private static void checkWriter(IndexedSource source, ClientRequest.@Nullable Writer writer) {
    if (writer == null) {
      return;
    }
    Long newestToken = source.generation().writerTokens().get(writer.name());
    if (newestToken == null || writer.token() != newestToken) {
      throw new GenlockException(
          ErrorCode.WRITER_FENCED,
          "writer %s of %s has token %d, but %s"
              .formatted(
                  writer.name(),
                  source.getName(),
                  writer.token(),
                  newestToken != null && newestToken > writer.token()
                      ? "a newer session holds token " + newestToken
                      : "no open session has that token"));
    }
  }
}
