package dev.genlock.store.materialization;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.table.RowTable;
import org.jspecify.annotations.Nullable;

/** Checks every row of a write before any is accepted. */
final class WriteValidator {
  private WriteValidator() {}

  static void validate(
      ClientRequest.Write write,
      Keyspace keyspace,
      GenerationIndex generations,
      long clusterTimeMicros) {
    byte[] block = write.rows();
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      GenerationIndex.Source source = generations.findSource(rows.getTableId());
      if (source == null) {
        throw new GenlockException(
            ErrorCode.NOT_FOUND,
            "the source generation with table id "
                + rows.getTableId()
                + " is retired or does not exist");
      }
      SourceGeneration generation = source.generation();
      if (generation.keyspaceId() != keyspace.id()
          || rows.getKeyLength() > RowTable.MAX_KEY_LENGTH) {
        throw GenlockException.invalidArgument(
            "a key of %s with %d bytes does not belong to the keyspace of shard %d"
                .formatted(getName(generation), rows.getKeyLength(), write.shardId()));
      }
      int shardId =
          keyspace.getShardId(KeyHash.compute(block, rows.getKeyOffset(), rows.getKeyLength()));
      if (shardId != write.shardId()) {
        throw new GenlockException(
            ErrorCode.NOT_PRIMARY,
            "a key of shard " + shardId + " was sent to shard " + write.shardId());
      }
      source.keyCodec().validate(block, rows.getKeyOffset(), rows.getKeyLength());
      source.layout().validate(block, rows.getRowOffset(), rows.getRowLength());
      checkTime(
          generation,
          "event time",
          RowHeader.getEventTimeMicros(block, rows.getRowOffset()),
          clusterTimeMicros);
      checkTime(
          generation,
          "created time",
          RowHeader.getCreatedTimeMicros(block, rows.getRowOffset()),
          clusterTimeMicros);
      checkWriter(generation, write.writer());
    }
  }

  private static void checkTime(
      SourceGeneration source, String field, long timeMicros, long clusterTimeMicros) {
    if (timeMicros > clusterTimeMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw GenlockException.invalidArgument(
          "a row of %s has %s %s, which is more than %d s after cluster time %s"
              .formatted(
                  getName(source),
                  field,
                  Timestamps.format(timeMicros),
                  TimeLimits.MAX_FUTURE_MICROS / 1_000_000,
                  Timestamps.format(clusterTimeMicros)));
    }
  }

  private static void checkWriter(SourceGeneration source, ClientRequest.@Nullable Writer writer) {
    if (writer == null) {
      return;
    }
    long newestToken = source.writerTokens().getOrDefault(writer.name(), 0L);
    if (writer.token() < newestToken) {
      throw new GenlockException(
          ErrorCode.WRITER_FENCED,
          "writer %s of %s has token %d, but a newer session holds token %d"
              .formatted(writer.name(), getName(source), writer.token(), newestToken));
    }
  }

  private static GenerationName getName(SourceGeneration source) {
    return new GenerationName(source.definition().name(), source.number());
  }
}
