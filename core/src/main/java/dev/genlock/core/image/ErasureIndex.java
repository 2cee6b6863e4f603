package dev.genlock.core.image;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.core.row.ValueText;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest erasure of a key. It is an open-addressing index into the digests of the image,
 * and takes 11 to 22 bytes for each erased key.
 */
public final class ErasureIndex {
  /** Cluster time may differ between nodes by far less than this. */
  private static final long CLOCK_MARGIN_MICROS = 60_000_000;

  private static final int DIGEST_LENGTH = ErasureHasher.DIGEST_LENGTH;

  /** Matches all text that converts to an int64, and spares other ids the cost of an exception. */
  private static final Pattern NUMBER = Pattern.compile("[-+.eE\\d\\s]+");

  private final List<Erasure> erasures = new ArrayList<>();
  private final Map<String, Entity> entities = new HashMap<>();
  private final Map<ByteBuffer, ErasureHasher> hashers = new HashMap<>();

  /** 0, or the position of a digest: the index of its erasure plus 1, and then its own index. */
  private long[] slots = new long[16];

  /** By digest, the newest record with int64 keys, if the digest's slot has one without them. */
  private final Map<ByteBuffer, Erasure> shadowedInt64Erasures = new HashMap<>();

  private int keyCount;
  private long newestEpoch;

  /** What all erasures of one entity have in common. */
  private static final class Entity {
    /** By the name of a record, which may be qualified by a type. */
    final Map<String, Set<ErasureHasher>> hashersByName = new LinkedHashMap<>();

    boolean hasInt64Keys;
    long newestEpoch;
    long newestTimeMicros = Long.MIN_VALUE;
  }

  /** Returns whether {@code erasure} removes the row, given that it names the row's key. */
  public static boolean isErased(Erasure erasure, byte[] row, int offset, int length) {
    long rowMicros = getRowMicros(row, offset, length);
    return RowHeader.hasSnapshotTime(row, offset)
        || coversTime(erasure, row, offset, rowMicros)
        || (!erasure.coversStoredRows()
            && mayPrecede(rowMicros, erasure.timeMicros())
            && !RowTrailer.followsLegacyErasure(row, offset, length, erasure.epoch()));
  }

  /** Returns the earliest time of an erasure that removes the row. */
  public static long getRowMicros(byte[] row, int offset, int length) {
    long expiryMicros = RowTrailer.getExpiryMicros(row, offset, length);
    return RowTrailer.isPlaceholder(row, offset)
        ? expiryMicros
        : Math.min(expiryMicros, RowHeader.getEventTimeMicros(row, offset));
  }

  /** An erasure covers the stream rows of its whole millisecond, whose times do not order them. */
  private static boolean coversTime(Erasure erasure, byte[] row, int offset, long micros) {
    return (StreamOrigin.isPresent(row, offset) ? Timestamps.truncateToMillis(micros) : micros)
        <= erasure.timeMicros();
  }

  /**
   * Returns the placeholder that {@code erasure} leaves of the row, or null if it keeps the row or
   * leaves nothing. It goes on superseding the replaced rows that are dated after the erasure.
   */
  public static byte @Nullable [] findPlaceholder(
      @Nullable Erasure erasure, byte[] row, int offset, int length) {
    return erasure != null
            && erasure.coversStoredRows()
            && !RowHeader.hasSnapshotTime(row, offset)
            && isErased(erasure, row, offset, length)
            && !coversTime(erasure, row, offset, RowTrailer.getExpiryMicros(row, offset, length))
        ? RowTrailer.convertToPlaceholder(row, offset, length)
        : null;
  }

  /** Returns whether a row with this event time can have been written before the erasure. */
  public static boolean mayPrecede(long eventTimeMicros, long erasureTimeMicros) {
    return eventTimeMicros
        <= erasureTimeMicros + TimeLimits.MAX_FUTURE_MICROS + CLOCK_MARGIN_MICROS;
  }

  public static ErasureIndex of(Collection<Erasure> records) {
    ErasureIndex index = new ErasureIndex();
    records.forEach(index::add);
    return index;
  }

  /** Returns whether the erasures changed. */
  public boolean update(ClusterImage image, List<ImageDelta> deltas) {
    boolean hasChanged = false;
    for (ImageDelta delta : deltas) {
      if (delta.fromEpoch() == 0 || !delta.erasures().removed().isEmpty()) {
        clear();
        image.erasures().values().forEach(this::add);
        return true;
      }
      delta.erasures().updated().forEach(this::add);
      hasChanged |= !delta.erasures().isEmpty();
    }
    return hasChanged;
  }

  public long getNewestEpoch() {
    return newestEpoch;
  }

  /** Returns whether an erasure after {@code epoch} names an entity of the source. */
  public boolean hasErasuresAfter(SourceDefinition source, long epoch) {
    for (EntityDefinition definition : source.listStoredEntities()) {
      Entity entity = entities.get(definition.name());
      if (entity != null && entity.newestEpoch > epoch) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the newest erasure of any part of the key at the reader's position. It may return null
   * if the row there is too new for any erasure to concern it.
   */
  public @Nullable Erasure findErasure(
      SourceDefinition source, KeyCodec keyCodec, RowBlockReader row) {
    if (keyCount == 0) {
      return null;
    }
    long rowMicros =
        RowHeader.hasSnapshotTime(row.getBuffer(), row.getRowOffset())
            ? Long.MIN_VALUE
            : Math.min(
                RowHeader.getEventTimeMicros(row.getBuffer(), row.getRowOffset()),
                RowTrailer.getOrderMicros(row.getBuffer(), row.getRowOffset(), row.getRowLength()));
    List<EntityDefinition> definitions = source.entities();
    Erasure newest = null;
    for (int i = 0; i < definitions.size(); i++) {
      int partIndex = i;
      Erasure erasure =
          findErasure(
              definitions.get(i),
              rowMicros,
              () ->
                  keyCodec
                      .decode(row.getBuffer(), row.getKeyOffset(), row.getKeyLength())
                      .get(partIndex));
      newest = selectNewer(newest, erasure);
    }
    return newest;
  }

  /**
   * Returns the newest erasure of the id that {@code decodeId} gives. It may return null if no
   * erasure of the entity concerns a row dated {@code rowMicros}.
   */
  public @Nullable Erasure findErasure(
      EntityDefinition definition, long rowMicros, Supplier<Object> decodeId) {
    String name = definition.name();
    Entity entity = entities.get(name);
    if (entity == null || !mayPrecede(rowMicros, entity.newestTimeMicros)) {
      return null;
    }
    Object id = decodeId.get();
    Object int64Id =
        entity.hasInt64Keys && id instanceof String text ? convertOtherSpelling(text) : null;
    Erasure newest = null;
    for (Map.Entry<String, Set<ErasureHasher>> named : entity.hashersByName.entrySet()) {
      String recordName = named.getKey();
      if (!recordName.equals(name)
          && !recordName.equals(Erasure.qualifyName(name, definition.type()))) {
        continue;
      }
      for (ErasureHasher hasher : named.getValue()) {
        newest = selectNewer(newest, findErasure(hasher.computeDigest(recordName, id)));
        if (int64Id != null && recordName.equals(name)) {
          newest = selectNewer(newest, findInt64Erasure(hasher.computeDigest(name, int64Id)));
        }
      }
    }
    return newest;
  }

  private @Nullable Erasure findErasure(byte[] digest) {
    long slot = slots[findSlot(digest, 0)];
    return slot == 0 ? null : getErasure(slot);
  }

  private @Nullable Erasure findInt64Erasure(byte[] digest) {
    Erasure erasure = findErasure(digest);
    return erasure == null || erasure.hasInt64Keys()
        ? erasure
        : shadowedInt64Erasures.get(ByteBuffer.wrap(digest));
  }

  /** Returns the int64 key that {@code id} converts to, unless {@code id} is its decimal text. */
  private static @Nullable Object convertOtherSpelling(String id) {
    if (!NUMBER.matcher(id).matches()) {
      return null;
    }
    try {
      Object int64Id = ValueText.convertValue(ValueType.INT64, id);
      return String.valueOf(int64Id).equals(id) ? null : int64Id;
    } catch (GenlockException notAnInt64) {
      return null;
    }
  }

  private static @Nullable Erasure selectNewer(@Nullable Erasure a, @Nullable Erasure b) {
    return a == null || (b != null && isNewer(b, a)) ? b : a;
  }

  /**
   * Returns the columns of an event that hold erased ids, or null if it has none. The time alone
   * decides, because no event precedes an erasure of release 0.2.0.
   *
   * @param otherEntities those of the other groupings, whose ids are the last columns
   */
  public @Nullable BitSet findErasedColumns(
      List<EntityDefinition> otherEntities, RowLayout layout, RowBlockReader row) {
    return findErasedColumns(otherEntities, layout, row, Long.MAX_VALUE);
  }

  /** Treats an event that is dated after {@code maxMicros} as if it had that time. */
  public @Nullable BitSet findErasedColumns(
      List<EntityDefinition> otherEntities, RowLayout layout, RowBlockReader row, long maxMicros) {
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    if (otherEntities.isEmpty() || isEmpty() || RowHeader.isTombstone(block, offset)) {
      return null;
    }
    BitSet erasedColumns = null;
    for (int index = 0; index < otherEntities.size(); index++) {
      int column = layout.getColumnCount() - otherEntities.size() + index;
      Erasure erasure =
          layout.isNull(block, offset, column)
              ? null
              : findErasure(
                  otherEntities.get(index),
                  RowHeader.getEventTimeMicros(block, offset),
                  () -> Objects.requireNonNull(layout.getValue(block, offset, column)));
      if (erasure != null
          && coversTime(
              erasure,
              block,
              offset,
              Math.min(maxMicros, getRowMicros(block, offset, row.getRowLength())))) {
        erasedColumns = erasedColumns == null ? new BitSet() : erasedColumns;
        erasedColumns.set(column);
      }
    }
    return erasedColumns;
  }

  public boolean isEmpty() {
    return keyCount == 0;
  }

  /** A restore adds the erasures of another cluster, whose epochs do not follow their times. */
  private static boolean isNewer(Erasure erasure, Erasure other) {
    return erasure.timeMicros() != other.timeMicros()
        ? erasure.timeMicros() > other.timeMicros()
        : erasure.epoch() > other.epoch();
  }

  private void clear() {
    erasures.clear();
    entities.clear();
    shadowedInt64Erasures.clear();
    slots = new long[16];
    keyCount = 0;
    newestEpoch = 0;
  }

  private void add(Erasure erasure) {
    erasures.add(erasure);
    newestEpoch = Math.max(newestEpoch, erasure.epoch());
    Entity entity = entities.computeIfAbsent(erasure.getUnqualifiedName(), unused -> new Entity());
    entity
        .hashersByName
        .computeIfAbsent(erasure.entityName(), unused -> new LinkedHashSet<>())
        .add(
            hashers.computeIfAbsent(
                ByteBuffer.wrap(erasure.hashKey()),
                unused -> new ErasureHasher(erasure.hashKey())));
    entity.hasInt64Keys |= erasure.hasInt64Keys();
    entity.newestEpoch = Math.max(entity.newestEpoch, erasure.epoch());
    entity.newestTimeMicros = Math.max(entity.newestTimeMicros, erasure.timeMicros());
    for (int keyIndex = 0; keyIndex < erasure.getKeyCount(); keyIndex++) {
      if (keyCount >= slots.length / 4 * 3) {
        growSlots();
      }
      int slotIndex = findSlot(erasure.digests(), keyIndex * DIGEST_LENGTH);
      if (slots[slotIndex] == 0) {
        keyCount++;
      } else {
        Erasure indexed = getErasure(slots[slotIndex]);
        if (erasure.hasInt64Keys() != indexed.hasInt64Keys()) {
          shadowedInt64Erasures.merge(
              ByteBuffer.wrap(erasure.digests(), keyIndex * DIGEST_LENGTH, DIGEST_LENGTH),
              erasure.hasInt64Keys() ? erasure : indexed,
              ErasureIndex::selectNewer);
        }
        if (!isNewer(erasure, indexed)) {
          continue;
        }
      }
      slots[slotIndex] = (long) erasures.size() << Integer.SIZE | keyIndex;
    }
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        slots[findSlot(getErasure(slot).digests(), (int) slot * DIGEST_LENGTH)] = slot;
      }
    }
  }

  /** Returns the index of the digest's slot, or of the empty slot for it. */
  private int findSlot(byte[] digests, int offset) {
    int mask = slots.length - 1;
    for (int index = LittleEndian.getInt(digests, offset) & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      int start = (int) slot * DIGEST_LENGTH;
      if (slot == 0
          || Arrays.equals(
              digests,
              offset,
              offset + DIGEST_LENGTH,
              getErasure(slot).digests(),
              start,
              start + DIGEST_LENGTH)) {
        return index;
      }
    }
  }

  private Erasure getErasure(long slot) {
    return erasures.get((int) (slot >>> Integer.SIZE) - 1);
  }
}
