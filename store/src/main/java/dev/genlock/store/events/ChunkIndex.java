package dev.genlock.store.events;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.store.table.SourceTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the B-trees that order the sealed chunks of large keys. Their nodes are records
 * of the chunks' table, so they take no Java heap. One thread uses an instance.
 *
 * <pre>
 * byte  1 in a leaf, whose entries are chunks, and otherwise 0
 * for each entry, by descending floor:
 *   long  the id of the chunk or node
 *   long  the time of its floor, which for a node is that of its last entry
 *   byte  the length of the floor's event id, and then that id
 * </pre>
 *
 * A root keeps its id. A node is split when it is full, and deleted when it is empty. A search that
 * overlaps a change ends, but may return a wrong entry or none.
 */
final class ChunkIndex {
  private static final int MAX_ENTRY_COUNT = 32;
  private static final int HEADER_SIZE = 1;
  private static final int TIME_OFFSET = Long.BYTES;
  private static final int ID_LENGTH_OFFSET = TIME_OFFSET + Long.BYTES;
  private static final int ID_OFFSET = ID_LENGTH_OFFSET + 1;

  /** Replaces a chunk id to remove an entry. {@link #createId} never returns it. */
  private static final long NO_ID = 0;

  private final byte[] recordKey = new byte[Long.BYTES];
  private byte[] node = new byte[256];
  private int length;

  /** The offset in {@link #node} after the entry that was read last. */
  private int position;

  private long lastId;

  /** {@code floor} is the least identity that the chunk or node {@code id} takes. */
  record Entry(EventIdentity floor, long id) {
    boolean followsFloor(EventIdentity identity) {
      return identity.compareTo(floor) >= 0;
    }
  }

  /** Returns the id of a new chunk or root. Only the table's one writer may call it. */
  long createId() {
    return ++lastId;
  }

  /** Returns the chunk that takes {@code identity}, or null if the tree is empty. */
  @Nullable Entry findChunk(SourceTable table, long rootId, EventIdentity identity) {
    return search(table, rootId, identity, 0);
  }

  /** Returns the chunk before {@code chunk}, which this object's last call has returned. */
  @Nullable Entry findPreviousChunk(SourceTable table, long rootId, Entry chunk) {
    return position < length ? readEntry() : search(table, rootId, chunk.floor, 1);
  }

  /** Returns the chunk with the least floor, or null if the tree is empty. */
  @Nullable Entry findOldestChunk(SourceTable table, long rootId) {
    loadNode(table, rootId);
    moveToLastEntry();
    return position == length ? null : findChunk(table, rootId, readEntry().floor);
  }

  /** No chunk may have {@code floor} yet. */
  void putChunk(SourceTable table, long rootId, EventIdentity floor, long chunkId) {
    changeNode(table, rootId, true, new Entry(floor, chunkId));
  }

  void removeChunk(SourceTable table, long rootId, EventIdentity floor) {
    changeNode(table, rootId, true, new Entry(floor, NO_ID));
  }

  /** Returns the first chunk whose floor {@code identity} exceeds by at least {@code minOrder}. */
  private @Nullable Entry search(
      SourceTable table, long rootId, EventIdentity identity, int minOrder) {
    for (long nodeId = rootId; ; nodeId = LittleEndian.getLong(node, position)) {
      loadNode(table, nodeId);
      seekEntry(identity, minOrder);
      if (position == length) {
        return null;
      } else if (isLeaf()) {
        return readEntry();
      }
    }
  }

  /** Moves to the first entry that {@link #search} accepts, or to the end. */
  private void seekEntry(EventIdentity identity, int minOrder) {
    while (position < length
        && identity.compareTo(getTimeMicros(), node, position + ID_OFFSET, getIdLength())
            < minOrder) {
      position += ID_OFFSET + getIdLength();
    }
  }

  /** Moves past the first {@code maxCount} entries or past all, and returns their number. */
  private int skipEntries(int maxCount) {
    int count = 0;
    for (position = HEADER_SIZE; position < length && count < maxCount; count++) {
      position += ID_OFFSET + getIdLength();
    }
    return count;
  }

  private void moveToLastEntry() {
    skipEntries(skipEntries(Integer.MAX_VALUE) - 1);
  }

  /**
   * Applies {@code change} below a node. Returns the entries that replace it in its parent, or null
   * if its entry there stays as it is.
   */
  private @Nullable List<Entry> changeNode(
      SourceTable table, long nodeId, boolean isRoot, Entry change) {
    loadNode(table, nodeId);
    seekEntry(change.floor, 0);
    if (!isLeaf() && position == length) {
      moveToLastEntry();
    }
    int start = position;
    List<Entry> replacement = change.id == NO_ID ? List.of() : List.of(change);
    if (!isLeaf()) {
      replacement = changeNode(table, LittleEndian.getLong(node, start), false, change);
      if (replacement == null) {
        return null;
      }
      loadNode(table, nodeId);
      position = start;
    }
    int end = isLeaf() && change.id != NO_ID ? start : start + ID_OFFSET + getIdLength();
    boolean changesFloor = end == length;
    replaceEntries(start, end, replacement);
    int entryCount = skipEntries(Integer.MAX_VALUE);
    if (entryCount == 0) {
      table.remove(encodeKey(nodeId), recordKey, 0, recordKey.length);
      return List.of();
    } else if (entryCount > MAX_ENTRY_COUNT) {
      return splitNode(table, nodeId, isRoot, entryCount);
    }
    saveNode(table, nodeId);
    return changesFloor ? List.of(createParentEntry(nodeId)) : null;
  }

  /** Saves the loaded node as two, and returns their entries. A root becomes their parent. */
  private List<Entry> splitNode(SourceTable table, long nodeId, boolean isRoot, int entryCount) {
    int fullLength = length;
    skipEntries(entryCount / 2);
    int middle = position;
    length = middle;
    Entry newerHalf = createParentEntry(createId());
    saveNode(table, newerHalf.id);
    length = fullLength;
    replaceEntries(HEADER_SIZE, middle, List.of());
    Entry olderHalf = createParentEntry(isRoot ? createId() : nodeId);
    saveNode(table, olderHalf.id);
    List<Entry> halves = List.of(newerHalf, olderHalf);
    if (isRoot) {
      node[0] = 0;
      replaceEntries(HEADER_SIZE, length, halves);
      saveNode(table, nodeId);
    }
    return halves;
  }

  /** Replaces the bytes of the loaded node from {@code start} to before {@code end}. */
  private void replaceEntries(int start, int end, List<Entry> entries) {
    int newEnd = start;
    for (Entry entry : entries) {
      newEnd += ID_OFFSET + entry.floor.idLength;
    }
    int newLength = newEnd + length - end;
    if (newLength > node.length) {
      node = Arrays.copyOf(node, 2 * newLength);
    }
    System.arraycopy(node, end, node, newEnd, length - end);
    length = newLength;
    int offset = start;
    for (Entry entry : entries) {
      EventIdentity floor = entry.floor;
      LittleEndian.putLong(node, offset, entry.id);
      LittleEndian.putLong(node, offset + TIME_OFFSET, floor.timeMicros);
      node[offset + ID_LENGTH_OFFSET] = (byte) floor.idLength;
      System.arraycopy(floor.id, floor.idOffset, node, offset + ID_OFFSET, floor.idLength);
      offset += ID_OFFSET + floor.idLength;
    }
  }

  /** A missing node is an empty leaf. */
  private void loadNode(SourceTable table, long nodeId) {
    long hash = encodeKey(nodeId);
    while ((length = table.copyRow(hash, recordKey, 0, recordKey.length, node, 0)) > node.length) {
      node = new byte[2 * length];
    }
    position = HEADER_SIZE;
    if (length < 0) {
      node[0] = 1;
      length = HEADER_SIZE;
    }
  }

  private void saveNode(SourceTable table, long nodeId) {
    table.put(encodeKey(nodeId), recordKey, 0, recordKey.length, node, 0, length);
  }

  /** Returns the entry of the loaded node under the id {@code nodeId}. */
  private Entry createParentEntry(long nodeId) {
    moveToLastEntry();
    return new Entry(readEntry().floor, nodeId);
  }

  private Entry readEntry() {
    int idOffset = position + ID_OFFSET;
    int endOffset = idOffset + getIdLength();
    Entry entry =
        new Entry(
            new EventIdentity(getTimeMicros(), Arrays.copyOfRange(node, idOffset, endOffset)),
            LittleEndian.getLong(node, position));
    position = endOffset;
    return entry;
  }

  /** Fills {@link #recordKey}, and returns its hash. */
  private long encodeKey(long nodeId) {
    LittleEndian.putLong(recordKey, 0, nodeId);
    return KeyHash.computeInt64(nodeId);
  }

  private boolean isLeaf() {
    return node[0] == 1;
  }

  private long getTimeMicros() {
    return LittleEndian.getLong(node, position + TIME_OFFSET);
  }

  private int getIdLength() {
    return Byte.toUnsignedInt(node[position + ID_LENGTH_OFFSET]);
  }
}
