package dev.genlock.client.read;

import dev.genlock.client.FeatureInfo;
import dev.genlock.client.KeyColumn;
import dev.genlock.client.RequestField;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.FeatureReference;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBinding;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RequestFieldCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader reads, independent of the route: its features, and its views grouped by the key
 * that they share. Thread-safe.
 */
public final class ReadPlan {
  /**
   * The views that are read with one key.
   *
   * @param columnIndexes the key column of each part of the key
   * @param bindingIndexes indexes into the manifest's views, and so into the route's
   * @param fixedKey replaces the key columns in a read that needs a node's lease and no row
   */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyGroup(
      KeyCodec codec,
      boolean singleInt64,
      int[] columnIndexes,
      int[] bindingIndexes,
      byte @Nullable [] fixedKey) {}

  /**
   * A selected feature.
   *
   * @param bindingIndex an index into the manifest's views, followed by its request views
   * @param generations the only numbers that the caller takes, or empty for any in the manifest
   * @param fingerprints those of {@code generations}, or null if the numbers are the cluster's
   */
  record Selection(
      int bindingIndex,
      String name,
      List<Integer> generations,
      @Nullable List<String> fingerprints) {}

  public final Manifest manifest;
  final List<Selection> selections;

  /** The features that are read from hidden bindings: the inputs of each of {@link #requests}. */
  final List<Selection> inputs = new ArrayList<>();

  /** {@link #selections}, {@link #inputs}, and any feature that is read only for its lease. */
  final List<Selection> allSelections;

  /** The request views with a selected feature. */
  final RequestPlan[] requests;

  public final List<RequestField> requestFields;
  final List<ColumnDefinition> requestColumns;
  final RequestFieldCodec[] requestCodecs;
  private final List<RequestPlan> compiledRequests;

  public final List<FeatureInfo> features;
  public final List<KeyColumn> keyColumns;
  final boolean[] int64Columns;
  final KeyCodec[] columnCodecs;
  final KeyGroup[] groups;

  /** Whether it may read one source with two keys, or in two generations. */
  final boolean hasSharedSource;

  /**
   * The layout of each accepted generation, by fingerprint. Creating one hashes its definition, so
   * that is done by the thread that opens the reader and not on the loop.
   */
  private final Map<String, RowLayout> layouts;

  // The newest layout and the one before it, to which a rollback returns.
  private volatile @Nullable RouteLayout routeLayout;
  private volatile @Nullable RouteLayout previousRouteLayout;

  private ReadPlan(
      Manifest manifest,
      Map<String, RowLayout> layouts,
      List<RequestPlan> compiledRequests,
      List<Selection> selections) {
    this.compiledRequests = compiledRequests;
    this.layouts = layouts;
    this.manifest = manifest;
    this.selections = selections;
    features = selections.stream().map(this::describeFeature).toList();

    Map<Integer, BitSet> featuresByRequest = groupRequestFeatures();
    requestColumns =
        Manifest.listRequestFields(
            featuresByRequest.keySet().stream().map(manifest.requestViews()::get).toList());
    requestFields =
        requestColumns.stream().map(field -> new RequestField(field.name(), field.type())).toList();
    requestCodecs =
        requestColumns.stream().map(RequestFieldCodec::new).toArray(RequestFieldCodec[]::new);
    List<RequestPlan> selectedRequests = new ArrayList<>();
    for (Map.Entry<Integer, BitSet> entry : featuresByRequest.entrySet()) {
      RequestPlan request = compiledRequests.get(entry.getKey());
      selectedRequests.add(request.select(entry.getValue(), requestFields, inputs.size()));
      request.binding.listInputFeatures().forEach(f -> inputs.add(createSelection(manifest, f)));
    }
    requests = selectedRequests.toArray(new RequestPlan[0]);
    allSelections = new ArrayList<>(selections);
    allSelections.addAll(inputs);
    Map<List<?>, Set<Integer>> bindingsByKey = new LinkedHashMap<>();
    BitSet groupedBindings = new BitSet();
    for (Selection selection : allSelections) {
      if (groupedBindings.get(selection.bindingIndex)
          || findRequestView(selection.bindingIndex) != null) {
        continue;
      }
      groupedBindings.set(selection.bindingIndex);
      ViewBinding binding = manifest.views().get(selection.bindingIndex);
      bindingsByKey
          .computeIfAbsent(
              List.of(binding.getEntities(), binding.keyFields()), key -> new LinkedHashSet<>())
          .add(selection.bindingIndex);
    }
    List<KeyColumn> columns = new ArrayList<>();
    List<KeyCodec> codecs = new ArrayList<>();
    List<KeyGroup> keyGroups = new ArrayList<>();
    for (Set<Integer> members : bindingsByKey.values()) {
      int[] bindingIndexes = members.stream().mapToInt(Integer::intValue).toArray();
      ViewBinding binding = manifest.views().get(bindingIndexes[0]);
      int[] columnIndexes = new int[binding.keyFields().size()];
      for (int part = 0; part < columnIndexes.length; part++) {
        EntityDefinition entity = binding.getEntities().get(part);
        KeyColumn column = new KeyColumn(binding.keyFields().get(part), entity.type());
        if (!columns.contains(column)) {
          columns.add(column);
          codecs.add(KeyCodec.of(List.of(entity), List.of(column.name())));
        }
        columnIndexes[part] = columns.indexOf(column);
      }
      KeyCodec codec = KeyCodec.of(binding.getEntities(), binding.keyFields());
      keyGroups.add(
          new KeyGroup(codec, codec.isSingleInt64(), columnIndexes, bindingIndexes, null));
    }
    if (keyGroups.isEmpty()) {
      Selection probe = createSelection(manifest, manifest.listStoredFeatures().get(0));
      allSelections.add(probe);
      keyGroups.add(createFixedGroup(manifest, probe.bindingIndex));
    }
    keyColumns = List.copyOf(columns);
    columnCodecs = codecs.toArray(new KeyCodec[0]);
    groups = keyGroups.toArray(new KeyGroup[0]);
    List<String> sourceNames = keyGroups.stream().flatMap(this::streamSourceNames).toList();
    hasSharedSource = new HashSet<>(sourceNames).size() < sourceNames.size();
    int64Columns = new boolean[columns.size()];
    for (int i = 0; i < int64Columns.length; i++) {
      int64Columns[i] = columns.get(i).type() == ValueType.INT64;
    }
  }

  /** Yields the name of a source once for each of its generations that a route may read at once. */
  private Stream<String> streamSourceNames(KeyGroup group) {
    Map<String, Set<SourceDefinition>> definitionsByName = new HashMap<>();
    Map<String, Integer> bindingCounts = new HashMap<>();
    for (int bindingIndex : group.bindingIndexes) {
      Set<String> names = new HashSet<>();
      for (AcceptedGeneration generation : manifest.views().get(bindingIndex).generations()) {
        SourceDefinition source = generation.definition().source();
        String name = Names.removeGroupingSuffix(source.name());
        definitionsByName.computeIfAbsent(name, unused -> new HashSet<>()).add(source);
        bindingCounts.merge(name, names.add(name) ? 1 : 0, Integer::sum);
      }
    }
    return bindingCounts.entrySet().stream()
        .flatMap(
            entry ->
                definitionsByName.getOrDefault(entry.getKey(), Set.of()).stream()
                    .limit(entry.getValue())
                    .map(unused -> entry.getKey()));
  }

  /** Returns the selected features by the index of their request view. */
  private Map<Integer, BitSet> groupRequestFeatures() {
    Map<Integer, BitSet> featuresByRequest = new TreeMap<>();
    for (Selection selection : selections) {
      RequestBinding binding = findRequestView(selection.bindingIndex);
      if (binding != null) {
        featuresByRequest
            .computeIfAbsent(
                selection.bindingIndex - manifest.views().size(), unused -> new BitSet())
            .set(getColumn(binding.definition(), selection.name));
      }
    }
    return featuresByRequest;
  }

  /**
   * Returns the group of a read whose features need no row. It reads one arbitrary key, because
   * only a reply has the cluster time, and a lease that shows that the manifest is still admitted.
   */
  private static KeyGroup createFixedGroup(Manifest manifest, int bindingIndex) {
    KeyCodec codec = KeyCodec.of(manifest.views().get(bindingIndex).getEntities());
    byte[] key = codec.encodeParts(Collections.nCopies(codec.getFields().size(), 0L).toArray());
    return new KeyGroup(codec, false, new int[0], new int[] {bindingIndex}, key);
  }

  private static Selection createSelection(Manifest manifest, ManifestFeature feature) {
    int requestIndex = manifest.findRequestBindingIndex(feature);
    return new Selection(
        requestIndex < 0
            ? manifest.getBindingIndex(feature)
            : manifest.views().size() + requestIndex,
        feature.name(),
        List.of(),
        null);
  }

  private @Nullable RequestBinding findRequestView(int bindingIndex) {
    int index = bindingIndex - manifest.views().size();
    return index < 0 ? null : manifest.requestViews().get(index);
  }

  /** Returns a binding of either kind. */
  ManifestBinding getBinding(int bindingIndex) {
    RequestBinding request = findRequestView(bindingIndex);
    return request != null ? request : manifest.views().get(bindingIndex);
  }

  int getRequestFieldIndex(String name) {
    for (int index = 0; index < requestFields.size(); index++) {
      if (requestFields.get(index).name().equals(name)) {
        return index;
      }
    }
    throw GenlockException.invalidArgument(
        "%s is not a request field; the reader has %s"
            .formatted(
                GenlockException.formatValue(name),
                requestFields.stream().map(RequestField::name).toList()));
  }

  public boolean hasRequestViews() {
    return requests.length > 0;
  }

  public boolean hasInterpretedFeature() {
    for (RequestPlan request : requests) {
      if (request.hasInterpretedFeature()) {
        return true;
      }
    }
    return false;
  }

  private FeatureInfo describeFeature(Selection selection) {
    ManifestBinding binding = getBinding(selection.bindingIndex);
    FeatureView view = binding.getTrainedDefinition();
    ValueType type = view.features().get(getColumn(view, selection.name)).type();
    return new FeatureInfo(binding.alias(), binding.view(), selection.name, type);
  }

  /** Returns the layout for {@code route}, or throws if it serves a generation outside the plan. */
  RouteLayout getRouteLayout(RouteState route) {
    RouteLayout newest = routeLayout;
    if (newest != null && newest.matchesRoute(route)) {
      return newest;
    }
    RouteLayout layout = previousRouteLayout;
    if (layout == null || !layout.matchesRoute(route)) {
      layout = new RouteLayout(this, route.views(), route.requestViewNumbers());
    }
    previousRouteLayout = newest;
    routeLayout = layout;
    return layout;
  }

  RowLayout getLayout(AcceptedGeneration generation) {
    return Objects.requireNonNull(layouts.get(generation.fingerprint()));
  }

  static int getColumn(FeatureView view, String featureName) {
    int column = view.findFeatureIndex(featureName);
    if (column < 0) {
      throw GenlockException.invalidArgument(
          "view " + view.name() + " has no feature " + GenlockException.formatValue(featureName));
    }
    return column;
  }

  /** Returns the plan of all features of {@code manifest}, prepared for its trained generations. */
  public static ReadPlan create(Manifest manifest) {
    Map<String, RowLayout> layouts = new HashMap<>();
    for (ViewBinding binding : manifest.views()) {
      for (AcceptedGeneration generation : binding.generations()) {
        layouts.computeIfAbsent(
            generation.fingerprint(), unused -> ReadPlanCache.getLayout(generation));
      }
    }
    ReadPlan plan =
        new ReadPlan(
            manifest,
            layouts,
            IntStream.range(0, manifest.requestViews().size())
                .mapToObj(index -> RequestPlan.compile(manifest, index))
                .toList(),
            manifest.features().stream()
                .map(feature -> createSelection(manifest, feature))
                .toList());
    plan.routeLayout = RouteLayout.createTrained(plan);
    return plan;
  }

  /**
   * Returns the plan of those features of this one that {@code references} name, in order.
   *
   * @param findFingerprint resolves their generations, or is null if the numbers are the cluster's
   */
  ReadPlan select(
      List<String> references,
      @Nullable Function<GenerationName, @Nullable String> findFingerprint) {
    List<Selection> selected = new ArrayList<>();
    for (String text : references) {
      FeatureReference reference = FeatureReference.parse(text);
      int bindingIndex = getBindingIndex(reference);
      List<String> fingerprints =
          findFingerprint == null || bindingIndex < 0
              ? null
              : resolveFingerprints(reference, getBinding(bindingIndex), findFingerprint);
      int previousCount = selected.size();
      for (Selection candidate : selections) {
        if (candidate.bindingIndex == bindingIndex
            && (reference.isWildcard() || candidate.name.equals(reference.feature()))) {
          selected.add(
              reference.generations().isEmpty()
                  ? candidate
                  : new Selection(
                      bindingIndex, candidate.name, reference.generations(), fingerprints));
        }
      }
      if (selected.size() == previousCount) {
        throw GenlockException.invalidArgument(
            "feature " + reference + " is not among those read under manifest " + manifest.id());
      }
      if (selected.size() > Manifest.MAX_FEATURE_COUNT) {
        throw GenlockException.limitExceeded(
            "more than " + Manifest.MAX_FEATURE_COUNT + " features are selected");
      }
    }
    if (selected.isEmpty()) {
      throw GenlockException.invalidArgument("features is empty; select at least one");
    }
    return new ReadPlan(manifest, layouts, compiledRequests, selected);
  }

  /** Returns the binding that {@code reference} names, or -1 if it names no generation either. */
  private int getBindingIndex(FeatureReference reference) {
    int bindingIndex = -1;
    for (int i = 0; i < manifest.views().size() + manifest.requestViews().size(); i++) {
      ManifestBinding binding = getBinding(i);
      if (binding.view().equals(reference.view())
          && Objects.equals(binding.alias(), reference.alias())
          && (reference.keyFields().isEmpty()
              || reference.keyFields().equals(binding.keyFields()))) {
        bindingIndex = i;
      }
    }
    if (bindingIndex < 0 && !reference.generations().isEmpty()) {
      throw createOutsideError(reference, "none");
    }
    return bindingIndex;
  }

  private List<String> resolveFingerprints(
      FeatureReference reference,
      ManifestBinding binding,
      Function<GenerationName, @Nullable String> findFingerprint) {
    List<String> fingerprints = new ArrayList<>();
    for (int number : reference.generations()) {
      String fingerprint = findFingerprint.apply(new GenerationName(binding.view(), number));
      if (fingerprint == null || !binding.getFingerprintsByNumber().containsValue(fingerprint)) {
        throw createOutsideError(reference, binding.getFingerprintsByNumber().keySet().toString());
      }
      fingerprints.add(fingerprint);
    }
    return fingerprints;
  }

  private GenlockException createOutsideError(FeatureReference reference, String acceptedNumbers) {
    return new GenlockException(
        ErrorCode.GENERATION_NOT_IN_MANIFEST,
        "%s names a generation outside manifest %s, which accepts %s of that view"
            .formatted(reference, manifest.id(), acceptedNumbers));
  }

  /** Returns the fingerprint of the generation that the manifest calls {@code name}, or null. */
  public @Nullable String findFingerprint(GenerationName name) {
    return Stream.<ManifestBinding>concat(
            manifest.views().stream(), manifest.requestViews().stream())
        .filter(binding -> binding.view().equals(name.name()))
        .flatMap(binding -> Stream.ofNullable(binding.getFingerprintsByNumber().get(name.number())))
        .findFirst()
        .orElse(null);
  }
}
