package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.placement.ShardAllocator;
import java.util.List;

/** Records the layouts that operators choose. The placement then moves towards them. */
public final class LayoutPins {
  private LayoutPins() {}

  /**
   * Sets the pin of the keyspace in {@code request}. A pinned shard count also ends the suspension
   * of reshards that follows a cancellation.
   */
  public static void pinLayout(CatalogEditor editor, AdminRequest.PinKeyspace request) {
    Keyspace keyspace = editor.image.keyspaces.find(request.keyspaceId());
    if (keyspace == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND, "keyspace " + request.keyspaceId() + " does not exist");
    }
    Keyspace.Pin pin = request.pin();
    if (pin.shardCount() != null) {
      ShardAllocator.checkShardCount(pin.shardCount());
    }
    editor.image.keyspaces.put(
        keyspace
            .with()
            .cancelledReshard(pin.shardCount() == null ? keyspace.cancelledReshard() : null)
            .pin(pin.equals(Keyspace.Pin.NONE) ? null : pin)
            .build());
    editor.recordChange(
        "pin keyspace", "keyspace " + keyspace.id() + ": " + pin.describe(), List.of());
  }
}
