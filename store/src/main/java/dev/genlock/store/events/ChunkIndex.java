package dev.genlock.store.events;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.store.table.SourceTable;
import java.util.ArrayList;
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
    Entry last = null;
    while (position < length) {
      last = readEntry();
    }
    return last == null ? null : findChunk(table, rootId, last.floor);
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
      while (position < length
          && identity.compareTo(getTimeMicros(), node, position + ID_OFFSET, getIdLength())
              < minOrder) {
        position += ID_OFFSET + getIdLength();
      }
      if (position == length) {
        return null;
      } else if (isLeaf()) {
        return readEntry();
      }
    }
  }

  /** Applies {@code change} below a node, and returns the entries that replace it in its parent. */
  private List<Entry> changeNode(SourceTable table, long nodeId, boolean isRoot, Entry change) {
    loadNode(table, nodeId);
    boolean isLeaf = isLeaf();
    List<Entry> entries = new ArrayList<>();
    int index = 0;
    while (position < length) {
      entries.add(readEntry());
      index += entries.getLast().followsFloor(change.floor) ? 0 : 1;
    }
    if (!isLeaf) {
      index = Math.min(index, entries.size() - 1);
      entries.addAll(index, changeNode(table, entries.remove(index).id, false, change));
    } else if (change.id == NO_ID) {
      entries.remove(index);
    } else {
      entries.add(index, change);
    }
    if (entries.isEmpty()) {
      table.remove(encodeKey(nodeId), recordKey, 0, recordKey.length);
      return List.of();
    } else if (entries.size() <= MAX_ENTRY_COUNT) {
      return List.of(saveNode(table, nodeId, isLeaf, entries));
    }
    int middle = entries.size() / 2;
    List<Entry> halves =
        List.of(
            saveNode(table, createId(), isLeaf, entries.subList(0, middle)),
            saveNode(
                table,
                isRoot ? createId() : nodeId,
                isLeaf,
                entries.subList(middle, entries.size())));
    return isRoot ? List.of(saveNode(table, nodeId, false, halves)) : halves;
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

  /** Returns the node's entry for its parent. */
  private Entry saveNode(SourceTable table, long nodeId, boolean isLeaf, List<Entry> entries) {
    node[0] = (byte) (isLeaf ? 1 : 0);
    length = HEADER_SIZE;
    for (Entry entry : entries) {
      EventIdentity floor = entry.floor;
      if (length + ID_OFFSET + floor.idLength > node.length) {
        node = Arrays.copyOf(node, 2 * (length + ID_OFFSET + floor.idLength));
      }
      LittleEndian.putLong(node, length, entry.id);
      LittleEndian.putLong(node, length + TIME_OFFSET, floor.timeMicros);
      node[length + ID_LENGTH_OFFSET] = (byte) floor.idLength;
      System.arraycopy(floor.id, floor.idOffset, node, length + ID_OFFSET, floor.idLength);
      length += ID_OFFSET + floor.idLength;
    }
    position = length;
    table.put(encodeKey(nodeId), recordKey, 0, recordKey.length, node, 0, length);
    return new Entry(entries.getLast().floor, nodeId);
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
