package dev.genlock.client.read;

import dev.genlock.client.topology.Topology;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A {@link ReadPlan} bound to one route: where each key is sent and how each row is decoded. The
 * layouts come from the manifest's own definitions, never from the cluster. Immutable.
 */
public final class RoutePlan {
  public final ReadPlan readPlan;
  final long routeId;

  /** By key group. */
  final Topology.ShardMap[] shardMaps;

  /** By key group, then in the order of its bindings. */
  public final ViewDecoder[][] decoders;

  /** By key group: its start in a request, up to the keys, with a key count of 0. */
  final byte[][] groupHeaders;

  /** By feature. */
  public final ViewDecoder[] featureDecoders;

  /** By feature: its column in the rows of replies. */
  public final int[] featureColumns;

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
    if (route.views().size() != readPlan.manifest.views().size()) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "the route has %d views, but manifest %s has %d"
              .formatted(
                  route.views().size(), readPlan.manifest.id(), readPlan.manifest.views().size()));
    }
    this.readPlan = readPlan;
    routeId = route.routeId();
    shardMaps = new Topology.ShardMap[readPlan.groups.length];
    decoders = new ViewDecoder[readPlan.groups.length][];
    groupHeaders = new byte[decoders.length][];
    featureDecoders = new ViewDecoder[readPlan.selections.size()];
    featureColumns = new int[featureDecoders.length];
    for (int group = 0; group < decoders.length; group++) {
      int[] bindingIndexes = readPlan.groups[group].bindingIndexes();
      shardMaps[group] = topology.getShardMap(route.views().get(bindingIndexes[0]).keyspaceId());
      decoders[group] = new ViewDecoder[bindingIndexes.length];
      for (int i = 0; i < bindingIndexes.length; i++) {
        decoders[group][i] =
            bindView(bindingIndexes[i], route.views().get(bindingIndexes[i]), group, i);
      }
      groupHeaders[group] = ReadFrameCodec.encodeGroupHeader(bindingIndexes, decoders[group]);
    }
  }

  private ViewDecoder bindView(
      int bindingIndex, RouteState.View served, int groupIndex, int indexInGroup) {
    ViewBinding binding = readPlan.manifest.views().get(bindingIndex);
    GenerationName name = new GenerationName(binding.view(), served.number());
    AcceptedGeneration generation = binding.findGeneration(served.fingerprint());
    if (generation == null) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "the route serves %s with fingerprint %s, which manifest %s does not accept"
              .formatted(name, served.fingerprint(), readPlan.manifest.id()));
    }
    List<Integer> featureIndexes = new ArrayList<>();
    BitSet selectedColumns = new BitSet();
    for (int i = 0; i < featureColumns.length; i++) {
      ReadPlan.Selection selection = readPlan.selections.get(i);
      if (selection.bindingIndex() != bindingIndex) {
        continue;
      }
      if (!selection.generations().isEmpty()) {
        checkNamedGeneration(selection, binding, generation, served.number());
      }
      featureIndexes.add(i);
      featureColumns[i] = ReadPlan.getColumn(generation.definition(), selection.name());
      selectedColumns.set(featureColumns[i]);
    }
    int[] generationColumns = selectedColumns.stream().toArray();
    for (int index : featureIndexes) {
      featureColumns[index] = Arrays.binarySearch(generationColumns, featureColumns[index]);
    }
    ViewDecoder decoder =
        new ViewDecoder(
            name,
            generation.definition(),
            readPlan.getLayout(generation),
            selectedColumns,
            groupIndex,
            indexInGroup,
            featureIndexes,
            featureColumns);
    featureIndexes.forEach(index -> featureDecoders[index] = decoder);
    return decoder;
  }

  /** A manifest's id omits its numbers, so {@code served} may have another than in the cluster. */
  private void checkNamedGeneration(
      ReadPlan.Selection selection,
      ViewBinding binding,
      AcceptedGeneration served,
      int clusterNumber) {
    List<String> fingerprints = selection.fingerprints();
    List<Integer> numbers = selection.generations();
    if (fingerprints == null
        ? numbers.contains(clusterNumber)
        : fingerprints.contains(served.fingerprint())) {
      return;
    }
    boolean isAccepted =
        fingerprints != null
            || binding.generations().stream()
                .anyMatch(
                    other -> other.number() != served.number() && numbers.contains(other.number()));
    if (!isAccepted) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "%s@%s names a generation outside manifest %s; the deployment serves generation %d"
              .formatted(
                  binding.view(),
                  numbers.stream().map(String::valueOf).collect(Collectors.joining(",")),
                  readPlan.manifest.id(),
                  clusterNumber));
    }
    throw new GenlockException(
        ErrorCode.CONFLICT,
        "the read names generation %s of %s, but the deployment serves generation %d%s"
            .formatted(
                numbers,
                binding.view(),
                clusterNumber,
                fingerprints == null ? "" : ", whose definition is another"));
  }
}
