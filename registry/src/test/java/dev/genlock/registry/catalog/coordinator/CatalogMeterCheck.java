package dev.genlock.registry.catalog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.registry.catalog.state.CatalogState;

/** Checks that a meter which has followed all versions of a catalog agrees with a new one. */
public final class CatalogMeterCheck {
  private final CatalogMeter meter = new CatalogMeter();

  /** Returns the bytes that this version counts towards the limit of a store node. */
  public long checkVersion(CatalogState state, ClusterImage image) {
    CatalogSize size = meter.measureSize(state, image);
    assertThat(size).isEqualTo(new CatalogMeter().measureSize(state, image));
    return size.storeBytes();
  }
}
