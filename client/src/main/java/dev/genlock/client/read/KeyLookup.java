package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.ReaderSet;
import org.jspecify.annotations.Nullable;

/** One distinct key of a read call, which fetches one row of each view in its key group. */
public final class KeyLookup {
  public final int groupIndex;

  /** The index of the first view's row among the call's rows. */
  public final int firstRowIndex;

  final long hash;
  final long int64Key;

  /** The encoded key, or null if it is {@link #int64Key}. */
  final byte @Nullable [] key;

  /** The reply that holds the rows, or null until one arrives. */
  public byte @Nullable [] reply;

  /** The newest attempt that asks for this key, or null if it needs one. */
  @Nullable ReadAttempt attempt;

  // Scratch space of ReaderSelector.
  ReaderSet readers = ReaderSet.EMPTY;
  NodeLink[] candidates = ReaderSet.EMPTY.links;

  KeyLookup(int groupIndex, int firstRowIndex, long hash, long int64Key, byte @Nullable [] key) {
    this.groupIndex = groupIndex;
    this.firstRowIndex = firstRowIndex;
    this.hash = hash;
    this.int64Key = int64Key;
    this.key = key;
  }
}
