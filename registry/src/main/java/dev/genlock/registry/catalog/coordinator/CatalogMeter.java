package dev.genlock.registry.catalog.coordinator;

import static dev.genlock.core.heap.RetainedSize.measureBytes;

import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.delta.ChangedRows;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures successive versions of the catalog. It visits the rosters, and of the other tables only
 * the rows that have changed since the last version, which it retains. One thread at a time may use
 * it.
 */
final class CatalogMeter {
  private final RetainedSize stateSize = new RetainedSize();
  private final Map<Integer, Integer> generationCountsByKeyspace = new HashMap<>();
  private CatalogState lastState;
  private ClusterImage lastImage;
  private long imageBytes;
  private long derivedBytes;
  private long erasureBytes;

  /** Creates a meter of the whole catalog. */
  CatalogMeter() {
    this(CatalogState.EMPTY, ClusterImage.EMPTY);
  }

  /**
   * Creates a meter that omits the rows of this version. Only the differences between its results
   * count, and only while the nodes and shard counts stay the same.
   */
  CatalogMeter(CatalogState state, ClusterImage image) {
    lastState = state;
    lastImage = image;
  }

  /**
   * Returns the size of this version. All rows may be new, so it must not run on the event loop.
   */
  CatalogSize measureSize(CatalogState state, ClusterImage image) {
    stateSize.addValue(ChangedRows.selectRows(state, lastState));
    stateSize.removeValue(ChangedRows.selectRows(lastState, state));
    countImageRows(ChangedRows.selectRows(image, lastImage), 1);
    countImageRows(ChangedRows.selectRows(lastImage, image), -1);
    lastState = state;
    lastImage = image;
    generationCountsByKeyspace.values().removeIf(count -> count == 0);
    long replicaBytes = CatalogSize.estimateReplicatedBytes(image, generationCountsByKeyspace);
    long sharedBytes = imageBytes + measureRosterBytes(image);
    return new CatalogSize(
        sharedBytes + derivedBytes + replicaBytes,
        sharedBytes + stateSize.getByteCount(),
        erasureBytes);
  }

  /** Adds {@code rows} to the totals if {@code sign} is 1, and subtracts them if it is -1. */
  private void countImageRows(ClusterImage rows, int sign) {
    ImageDelta decoded = rows.computeDeltaFrom(ClusterImage.EMPTY);
    imageBytes +=
        sign
            * (measureBytes(decoded)
                - measureBytes(decoded.erasures())
                - measureBytes(decoded.rosters()));
    derivedBytes += sign * CatalogSize.estimateDerivedBytes(rows);
    erasureBytes += sign * CatalogSize.estimateErasures(rows.erasures().values()).erasureBytes();
    rows.sources().values().forEach(source -> countGeneration(source.keyspaceId(), sign));
    rows.views().values().forEach(view -> countGeneration(view.keyspaceId(), sign));
  }

  /** Rosters share their lists of members, so their size is not a sum over rows. */
  private static long measureRosterBytes(ClusterImage image) {
    ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
    image.rosters().values().forEach(editor.rosters::put);
    return measureBytes(editor.toDelta().rosters());
  }

  private void countGeneration(int keyspaceId, int sign) {
    generationCountsByKeyspace.merge(keyspaceId, sign, Integer::sum);
  }
}
