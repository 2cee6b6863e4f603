package dev.genlock.ingest.load;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.GroupingKeys;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.RowConsumer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validates rows and encodes them into row blocks. It accepts only what the store accepts. */
final class BlockEncoder implements RowConsumer {
  private static final int BLOCK_BYTES = 512 << 10;

  private final GroupingKeys groupingKeys;
  private final Map<String, Integer> fieldIndexes = new HashMap<>();
  private final SourceGeneration source;
  private final SourceFields fields;
  private final long loadTimeMicros;
  private final Consumer<RowBlockWriter> blockConsumer;
  private final KeyCodec keyCodec;
  private final RowWriter writer;
  private final @Nullable Object[] keyParts;
  private final RowBlockWriter block = new RowBlockWriter();

  /** {@code blockConsumer} must not keep the block, which is reused. */
  BlockEncoder(
      SourceGeneration source,
      SourceFields fields,
      long loadTimeMicros,
      Consumer<RowBlockWriter> blockConsumer) {
    this.fields = fields;
    this.loadTimeMicros = loadTimeMicros;
    this.blockConsumer = blockConsumer;
    this.source = source;
    keyCodec = KeyCodec.of(source.definition().entities());
    writer = new RowWriter(RowLayout.of(source.definition()));
    keyParts = new Object[fields.getKeyCount()];
    groupingKeys = new GroupingKeys(source.definition());
    fields.getFields().forEach(field -> fieldIndexes.put(field.name(), fieldIndexes.size()));
  }

  static void checkNotFuture(String name, long micros, long nowMicros) {
    if (micros > nowMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw GenlockException.invalidArgument(
          "%s: %s is more than %d s in the future; the cluster's time is %s, and a time without a zone is UTC"
              .formatted(
                  name,
                  Timestamps.format(micros),
                  TimeLimits.MAX_FUTURE_MICROS / 1_000_000,
                  Timestamps.format(nowMicros)));
    }
  }

  @Override
  public void acceptRow(@Nullable Object[] values) {
    System.arraycopy(values, 0, keyParts, 0, keyParts.length);
    byte[] key = keyCodec.encodeParts(keyParts);
    long eventTimeMicros = fields.getEventTimeMicros(values);
    long createdTimeMicros = fields.getCreatedTimeMicros(values, loadTimeMicros);
    checkNotFuture(fields.getEventTimeName(), eventTimeMicros, loadTimeMicros);
    checkNotFuture(fields.getCreatedTimeName(), createdTimeMicros, loadTimeMicros);
    if (source.definition().isEventSource()) {
      key = EventKey.encode(key, eventTimeMicros, fields.getEventId(values));
      Function<String, @Nullable Object> getField =
          name -> values[Objects.requireNonNull(fieldIndexes.get(name))];
      groupingKeys.checkKeys(getField, key);
      if (fields.isDelete(values)) {
        groupingKeys.checkRetraction(getField);
      }
    }
    appendRow(key, fields.encodeRow(values, eventTimeMicros, createdTimeMicros, writer));
  }

  @Override
  public boolean acceptsCursor(int fieldIndex) {
    return fields.isPlainColumn(fieldIndex);
  }

  @Override
  public void finishPart() {
    flush();
  }

  void flush() {
    if (block.getRowCount() > 0) {
      blockConsumer.accept(block);
      block.clear();
    }
  }

  private void appendRow(byte[] key, int rowLength) {
    source.checkRowSize(key.length, rowLength);
    block.append(source.id(), key, 0, key.length, writer.getBuffer(), 0, rowLength);
    if (block.size() >= BLOCK_BYTES) {
      flush();
    }
  }
}
