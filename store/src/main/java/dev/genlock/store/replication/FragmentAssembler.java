package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.Fragment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one frame for each sender and shard. A lost one loses the frame. */
final class FragmentAssembler {
  /** One minute. The shards of a sender take turns of 25 ms, so a gap grows with their number. */
  static final int ABANDON_TICKS = 1200;

  private record Key(Roster.Reader sender, int shardId) {}

  private static final class PartialFrame {
    final long frameId;
    final Map<Integer, byte[]> dataByOffset = new HashMap<>();
    int receivedBytes;
    int silentTicks;

    PartialFrame(long frameId) {
      this.frameId = frameId;
    }
  }

  private final Map<Key, PartialFrame> partialFrames = new HashMap<>();

  /** Returns the frame that {@code fragment} completes, or null. */
  byte @Nullable [] addFragment(Roster.Reader sender, Fragment fragment) {
    Key key = new Key(sender, fragment.shardId());
    PartialFrame partial = partialFrames.get(key);
    if (partial == null || partial.frameId < fragment.frameId()) {
      partial = new PartialFrame(fragment.frameId());
      partialFrames.put(key, partial);
    }
    if (partial.frameId != fragment.frameId()
        || partial.dataByOffset.putIfAbsent(fragment.offset(), fragment.data()) != null) {
      return null;
    }
    partial.silentTicks = 0;
    partial.receivedBytes += fragment.data().length;
    if (partial.receivedBytes < fragment.frameLength()) {
      return null;
    }
    partialFrames.remove(key);
    byte[] frame = new byte[fragment.frameLength()];
    partial.dataByOffset.forEach(
        (offset, data) -> System.arraycopy(data, 0, frame, offset, data.length));
    return frame;
  }

  void tick() {
    partialFrames.values().removeIf(partial -> ++partial.silentTicks > ABANDON_TICKS);
  }
}
