package dev.genlock.store.lease;

import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The watermarks of one lease grant. Immutable. */
public final class Watermarks {
  public static final Watermarks EMPTY = new Watermarks(List.of(), 0, 0);

  private final Watermark[] watermarks;
  private final int[] tableIds;
  private final long epoch;
  private final long requestId;

  public Watermarks(List<Watermark> watermarks) {
    this(watermarks, 0, 0);
  }

  private Watermarks(List<Watermark> unsorted, long epoch, long requestId) {
    watermarks = unsorted.toArray(Watermark[]::new);
    Arrays.sort(watermarks, Comparator.comparingInt(Watermark::tableId));
    tableIds = Arrays.stream(watermarks).mapToInt(Watermark::tableId).toArray();
    this.epoch = epoch;
    this.requestId = requestId;
  }

  /**
   * Returns the watermark of the data version {@code tableId}, or null if the grant preceded that
   * version or followed its replacement. A read must then be retried.
   */
  public @Nullable Watermark find(int tableId) {
    int index = Arrays.binarySearch(tableIds, tableId);
    return index < 0 ? null : watermarks[index];
  }

  public List<Watermark> listAll() {
    return List.of(watermarks);
  }

  /** Returns those of {@code grant}, unless it was overtaken by the grant of these. */
  Watermarks selectNewer(RegistryMessage.LeaseGrant grant) {
    boolean isNewer =
        grant.epoch() > epoch || (grant.epoch() == epoch && grant.requestId() > requestId);
    return isNewer ? new Watermarks(grant.watermarks(), grant.epoch(), grant.requestId()) : this;
  }
}
