package dev.genlock.store.serving;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The projectors that one loop has used, by view generation and feature mask, in an open-addressing
 * table. At its size limit it is emptied, which also removes the projectors of retired generations.
 *
 * <p>A mask is {@code wordCount} longs at {@code offset} in a request. No words mean all features.
 */
final class ProjectorCache {
  private static final int MAX_CAPACITY = 1 << 16;
  private static final long MAX_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** For each entry: its view id and word count, and its first word. */
  private long[] keys = new long[2 * 64];

  private @Nullable ViewProjector[] projectors = new ViewProjector[64];

  /** Only masks of several words are compared with these. */
  private byte[][] masks = new byte[64][];

  private int entryCount;
  private long byteCount;

  @Nullable ViewProjector findProjector(int viewId, byte[] request, int offset, int wordCount) {
    return projectors[findIndex(viewId, request, offset, wordCount)];
  }

  /** Returns null if the mask is empty or names a feature that the view lacks. */
  @Nullable ViewProjector addProjector(
      int viewId, ViewTransform transform, byte[] request, int offset, int wordCount) {
    byte[] mask = Arrays.copyOfRange(request, offset, offset + wordCount * Long.BYTES);
    BitSet features = BitSet.valueOf(ByteBuffer.wrap(mask));
    int featureCount = transform.getFeatureCount();
    if (wordCount == 0) {
      features.set(0, featureCount);
    }
    if (features.isEmpty() || features.length() > featureCount) {
      return null;
    }
    if (2 * entryCount >= MAX_CAPACITY || byteCount > MAX_BYTES) {
      allocateEntries(projectors.length);
    } else if (2 * entryCount >= projectors.length) {
      doubleCapacity();
    }
    ViewProjector projector = transform.createProjector(features);
    putEntry(viewId, mask, projector);
    return projector;
  }

  private void putEntry(int viewId, byte[] mask, ViewProjector projector) {
    int wordCount = mask.length / Long.BYTES;
    int index = findIndex(viewId, mask, 0, wordCount);
    keys[2 * index] = encodeKey(viewId, wordCount);
    keys[2 * index + 1] = wordCount == 0 ? 0 : LittleEndian.getLong(mask, 0);
    masks[index] = mask;
    projectors[index] = projector;
    entryCount++;
    byteCount += projector.getByteCount() + mask.length;
  }

  private void doubleCapacity() {
    long[] oldKeys = keys;
    byte[][] oldMasks = masks;
    @Nullable ViewProjector[] oldProjectors = projectors;
    allocateEntries(2 * oldProjectors.length);
    for (int index = 0; index < oldProjectors.length; index++) {
      ViewProjector projector = oldProjectors[index];
      if (projector != null) {
        putEntry((int) oldKeys[2 * index], oldMasks[index], projector);
      }
    }
  }

  private void allocateEntries(int capacity) {
    keys = new long[2 * capacity];
    projectors = new ViewProjector[capacity];
    masks = new byte[capacity][];
    entryCount = 0;
    byteCount = 0;
  }

  /** Returns the index of the entry, or else of an empty one. */
  private int findIndex(int viewId, byte[] request, int offset, int wordCount) {
    long key = encodeKey(viewId, wordCount);
    long firstWord = wordCount == 0 ? 0 : LittleEndian.getLong(request, offset);
    int end = offset + wordCount * Long.BYTES;
    long hash = key * 0x9E3779B97F4A7C15L;
    for (int position = offset; position < end; position += Long.BYTES) {
      hash =
          (Long.rotateLeft(hash, 32) ^ LittleEndian.getLong(request, position))
              * 0x9E3779B97F4A7C15L;
    }
    int indexMask = projectors.length - 1;
    int index = (int) (hash >>> Long.numberOfLeadingZeros(indexMask));
    while (keys[2 * index] != 0
        && (keys[2 * index] != key
            || keys[2 * index + 1] != firstWord
            || (wordCount > 1
                && !Arrays.equals(masks[index], 0, end - offset, request, offset, end)))) {
      index = (index + 1) & indexMask;
    }
    return index;
  }

  /** Is never 0, which marks an empty entry. */
  private static long encodeKey(int viewId, int wordCount) {
    return (wordCount + 1L) << Integer.SIZE | viewId;
  }
}
