package dev.genlock.client.read;

import dev.genlock.client.topology.ReaderSet;
import dev.genlock.client.topology.RouteReaders;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.RouteState;
import java.util.function.ObjIntConsumer;

/**
 * A {@link ReadPlan} bound to one route: where each key is sent and how each row is decoded.
 * Immutable.
 */
public final class RoutePlan {
  public final ReadPlan readPlan;
  final long routeId;

  /** By key group. */
  final Topology.ShardMap[] shardMaps;

  private final RouteReaders readers;

  // The fields of the RouteLayout, copied to save each read a cache miss.
  public final ViewDecoder[][] decoders;
  final byte[][] groupHeaders;
  public final ViewDecoder[] featureDecoders;
  public final int[] featureColumns;
  final ViewDecoder[] inputDecoders;
  final int[] inputColumns;

  /**
   * Binds {@code readPlan} to {@code route}.
   *
   * @throws GenlockException if the route is refused or serves a generation outside the plan
   */
  RoutePlan(ReadPlan readPlan, RouteState route, Topology topology) {
    RouteState.Refusal refusal = route.refusal();
    if (refusal != null) {
      throw new GenlockException(refusal.code(), refusal.message());
    }
    RouteLayout layout = readPlan.getRouteLayout(route);
    this.readPlan = readPlan;
    routeId = route.routeId();
    shardMaps = new Topology.ShardMap[readPlan.groups.length];
    for (int group = 0; group < shardMaps.length; group++) {
      int bindingIndex = readPlan.groups[group].bindingIndexes()[0];
      shardMaps[group] = topology.getShardMap(route.views().get(bindingIndex).keyspaceId());
    }
    readers = new RouteReaders(topology, route.views());
    decoders = layout.decoders;
    groupHeaders = layout.groupHeaders;
    featureDecoders = layout.featureDecoders;
    featureColumns = layout.featureColumns;
    inputDecoders = layout.inputDecoders;
    inputColumns = layout.inputColumns;
  }

  /** Loop only. */
  Topology.Shard getShard(KeyLookup lookup) {
    return shardMaps[lookup.groupIndex].getShard(lookup.hash);
  }

  ReaderSet getReaderSet(KeyLookup lookup) {
    return readers.getReaderSet(shardMaps[lookup.groupIndex], lookup.hash);
  }

  /** Passes the decoder and column of each input feature of a feature's request view, if any. */
  public void visitInputs(int featureIndex, ObjIntConsumer<ViewDecoder> visitor) {
    int requestIndex = featureDecoders[featureIndex].groupIndex - shardMaps.length;
    if (requestIndex >= 0) {
      RequestPlan request = readPlan.requests[requestIndex];
      for (int input = request.firstInput; input < request.inputEnd; input++) {
        visitor.accept(inputDecoders[input], inputColumns[input]);
      }
    }
  }
}
