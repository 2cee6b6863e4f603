package dev.genlock.client.read;

import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.Staleness;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How the rows of a {@link ReadPlan} are requested and decoded under one generation of each view.
 * The layouts come from the manifest's own definitions, never from the cluster, so any thread can
 * create this before a route is known. Immutable.
 */
final class RouteLayout {
  private final ReadPlan readPlan;
  private final List<RouteState.View> views;
  private final List<Integer> requestViewNumbers;

  /** By key group, then in the order of its bindings. Each request view follows as a group. */
  final ViewDecoder[][] decoders;

  /** By key group: its start in a request, up to the keys, with a key count of 0. */
  final byte[][] groupHeaders;

  /** By feature. */
  final ViewDecoder[] featureDecoders;

  /** By feature: its column in the rows of replies. */
  final int[] featureColumns;

  // The same for each of the read plan's inputs.
  final ViewDecoder[] inputDecoders;
  final int[] inputColumns;

  /** Throws {@link GenlockException} if {@code views} has a generation outside the plan. */
  RouteLayout(ReadPlan readPlan, List<RouteState.View> views, List<Integer> requestViewNumbers) {
    if (views.size() != readPlan.manifest.views().size()) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "the route has %d views, but manifest %s has %d"
              .formatted(views.size(), readPlan.manifest.id(), readPlan.manifest.views().size()));
    }
    if (requestViewNumbers.size() != readPlan.manifest.requestViews().size()) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "the route has other request views than manifest " + readPlan.manifest.id());
    }
    this.readPlan = readPlan;
    this.views = views;
    this.requestViewNumbers = requestViewNumbers;
    decoders = new ViewDecoder[readPlan.groups.length + readPlan.requests.length][];
    groupHeaders = new byte[readPlan.groups.length][];
    int[] columns = new int[readPlan.allSelections.size()];
    ViewDecoder[] decodersByBinding = new ViewDecoder[views.size() + requestViewNumbers.size()];
    for (int group = 0; group < readPlan.groups.length; group++) {
      int[] bindingIndexes = readPlan.groups[group].bindingIndexes();
      decoders[group] = new ViewDecoder[bindingIndexes.length];
      for (int i = 0; i < bindingIndexes.length; i++) {
        decoders[group][i] =
            bindView(bindingIndexes[i], views.get(bindingIndexes[i]), group, i, columns);
        decodersByBinding[bindingIndexes[i]] = decoders[group][i];
      }
      groupHeaders[group] = ReadFrameCodec.encodeGroupHeader(bindingIndexes, decoders[group]);
    }
    for (int group = readPlan.groups.length; group < decoders.length; group++) {
      RequestPlan request = readPlan.requests[group - readPlan.groups.length];
      int bindingIndex = views.size() + request.bindingIndex;
      int number = requestViewNumbers.get(request.bindingIndex);
      decodersByBinding[bindingIndex] =
          bindRequestView(bindingIndex, request, number, group, columns);
      decoders[group] = new ViewDecoder[] {decodersByBinding[bindingIndex]};
    }
    featureDecoders = findDecoders(readPlan.selections, decodersByBinding);
    featureColumns = Arrays.copyOf(columns, featureDecoders.length);
    inputDecoders = findDecoders(readPlan.inputs, decodersByBinding);
    inputColumns =
        Arrays.copyOfRange(
            columns, featureColumns.length, featureColumns.length + inputDecoders.length);
  }

  /** Returns the layout of the trained generations, by the numbers in the plan's manifest. */
  static RouteLayout createTrained(ReadPlan plan) {
    return new RouteLayout(
        plan,
        RouteState.View.listTrained(plan.manifest),
        plan.manifest.requestViews().stream().map(RequestBinding::number).toList());
  }

  /** Returns whether {@code route} serves the generations of this layout, under their numbers. */
  boolean matchesRoute(RouteState route) {
    boolean matches =
        route.views().size() == views.size()
            && route.requestViewNumbers().equals(requestViewNumbers);
    for (int i = 0; matches && i < views.size(); i++) {
      RouteState.View served = route.views().get(i);
      matches =
          served.number() == views.get(i).number()
              && served.fingerprint().equals(views.get(i).fingerprint());
    }
    return matches;
  }

  private static ViewDecoder[] findDecoders(
      List<ReadPlan.Selection> selections, ViewDecoder[] decodersByBinding) {
    return selections.stream()
        .map(selection -> decodersByBinding[selection.bindingIndex()])
        .toArray(ViewDecoder[]::new);
  }

  private ViewDecoder bindView(
      int bindingIndex, RouteState.View served, int groupIndex, int indexInGroup, int[] columns) {
    ViewBinding binding = readPlan.manifest.views().get(bindingIndex);
    GenerationName name = new GenerationName(binding.view(), served.number());
    AcceptedGeneration generation = binding.findGeneration(served.fingerprint());
    if (generation == null) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_IN_MANIFEST,
          "the route serves %s with fingerprint %s, which manifest %s does not accept"
              .formatted(name, served.fingerprint(), readPlan.manifest.id()));
    }
    List<Integer> indexes =
        findColumns(
            bindingIndex, generation.definition(), served.fingerprint(), served.number(), columns);
    BitSet selectedColumns = new BitSet();
    indexes.forEach(index -> selectedColumns.set(columns[index]));
    int[] generationColumns = selectedColumns.stream().toArray();
    for (int index : indexes) {
      columns[index] = Arrays.binarySearch(generationColumns, columns[index]);
    }
    indexes.removeIf(index -> index >= readPlan.selections.size());
    return new ViewDecoder(
        name,
        Staleness.getMaxStalenessMicros(generation.definition()),
        readPlan.getLayout(generation),
        selectedColumns,
        groupIndex,
        indexInGroup,
        indexes,
        columns);
  }

  private ViewDecoder bindRequestView(
      int bindingIndex, RequestPlan request, int number, int groupIndex, int[] columns) {
    RequestBinding binding = request.binding;
    List<Integer> indexes =
        findColumns(bindingIndex, binding.definition(), binding.fingerprint(), number, columns);
    BitSet allColumns = new BitSet();
    allColumns.set(0, request.getLayout().getColumnCount());
    return new ViewDecoder(
        new GenerationName(binding.view(), number),
        Staleness.NEVER,
        request.getLayout(),
        allColumns,
        groupIndex,
        0,
        indexes,
        columns);
  }

  /**
   * Returns the indexes of one binding's selections, and sets their {@code columns} in {@code
   * served}.
   */
  private List<Integer> findColumns(
      int bindingIndex, FeatureView served, String fingerprint, int clusterNumber, int[] columns) {
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < columns.length; i++) {
      ReadPlan.Selection selection = readPlan.allSelections.get(i);
      if (selection.bindingIndex() != bindingIndex) {
        continue;
      }
      if (!selection.generations().isEmpty()) {
        checkNamedGeneration(
            selection, readPlan.getBinding(bindingIndex), fingerprint, clusterNumber);
      }
      indexes.add(i);
      columns[i] = ReadPlan.getColumn(served, selection.name());
    }
    return indexes;
  }

  /**
   * Throws unless the served generation is one that {@code selection} names. A manifest's id does
   * not cover generation numbers, so the number in {@code binding} may differ from {@code
   * clusterNumber}.
   */
  private void checkNamedGeneration(
      ReadPlan.Selection selection,
      ManifestBinding binding,
      String servedFingerprint,
      int clusterNumber) {
    List<String> fingerprints = selection.fingerprints();
    List<Integer> numbers = selection.generations();
    if (fingerprints == null
        ? numbers.contains(clusterNumber)
        : fingerprints.contains(servedFingerprint)) {
      return;
    }
    boolean isAccepted =
        fingerprints != null
            || binding.getFingerprintsByNumber().entrySet().stream()
                .anyMatch(
                    other ->
                        !other.getValue().equals(servedFingerprint)
                            && numbers.contains(other.getKey()));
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
