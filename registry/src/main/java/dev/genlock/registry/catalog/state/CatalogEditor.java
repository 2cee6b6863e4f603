package dev.genlock.registry.catalog.state;

import static dev.genlock.registry.catalog.state.CatalogState.createWriterKey;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewBody;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.protocol.admin.HistoryNodeReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.KnownPartitions;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * The working copy of the catalog state and the image for one command or query. Discarding it
 * discards the changes, which makes commands all-or-nothing and dry runs exact.
 */
public final class CatalogEditor {

  public final ImageEditor image;
  public final long nowMicros;
  public final long rollbackWindowMicros;
  public PSortedMap<String, EntityDefinition> entities;
  public GenerationIndex sources;
  public GenerationIndex views;
  public PSortedMap<Integer, SourceProgress> progress;
  public PSortedMap<String, WriterState> writers;
  public PSortedMap<Integer, KnownPartitions> partitions;
  public PSortedMap<String, DataHistory> dataHistories;
  public PSortedMap<Integer, Long> backfilledEpochs;
  public PSortedMap<Integer, String> backfillFailures;
  public int lastKeyspaceId;
  public PSortedMap<String, StoredManifest> manifests;
  public PSortedMap<String, RouteHistory> routeHistories;
  public PSortedMap<Integer, List<Long>> featureReads;
  public long purgedErasureEpoch;
  public @Nullable CatalogUpload catalogUpload;
  public @Nullable RestoreState restore;
  public @Nullable HistoryNodeReply historyNode;

  /** History entries from a backup, which precede {@link #getChanges}. */
  public List<HistoryReply.Entry> restoredHistory = List.of();

  /** The retry records that a restore took from its backup. */
  public RetryRecords restoredRetryRecords = RetryRecords.EMPTY;

  /** The feature masks of routes by manifest and view ids, which many deployments may share. */
  public Map<Map.Entry<String, List<Integer>>, List<BitSet>> featureMasks = new HashMap<>();

  private final boolean dryRun;
  private int lastTableId;
  private final Map<Integer, SourceDefinition> retiredSources = new HashMap<>();
  private final Map<Integer, Integer> resolvedViewIds = new HashMap<>();
  private @Nullable GenerationIndex resolvedViews;
  private final List<Change> changes = new ArrayList<>();

  /** What the history records of a command. */
  public record Change(
      String action,
      String summary,
      List<String> subjects,
      @Nullable List<Integer> manifestIndexes,
      @Nullable List<String> subjectKinds) {}

  /** Creates a working copy. With {@code dryRun}, {@link #getEpoch} ignores the changes. */
  public CatalogEditor(
      CatalogState state,
      ImageEditor image,
      long nowMicros,
      long rollbackWindowMicros,
      boolean dryRun) {
    this.dryRun = dryRun;
    this.image = image;
    this.nowMicros = nowMicros;
    this.rollbackWindowMicros = rollbackWindowMicros;
    replaceState(state);
  }

  public void replaceState(CatalogState state) {
    lastTableId = state.lastTableId();
    purgedErasureEpoch = state.purgedErasureEpoch();
    catalogUpload = state.catalogUpload();
    restore = state.restore();
    historyNode = state.historyNode();
    entities = state.entities();
    sources = state.sources();
    views = state.views();
    progress = state.progress();
    writers = state.writers();
    partitions = state.partitions();
    dataHistories = state.dataHistories();
    backfilledEpochs = state.backfilledEpochs();
    backfillFailures = state.backfillFailures();
    lastKeyspaceId = state.lastKeyspaceId();
    manifests = state.manifests();
    routeHistories = state.routeHistories();
    featureReads = state.featureReads();
  }

  public CatalogState toState() {
    return new CatalogState(
        lastTableId,
        lastKeyspaceId,
        entities,
        sources,
        views,
        progress,
        writers,
        partitions,
        dataHistories,
        backfilledEpochs,
        backfillFailures,
        manifests,
        routeHistories,
        featureReads,
        purgedErasureEpoch,
        catalogUpload,
        restore,
        historyNode);
  }

  /** Returns whether the rows of a backup are still being written. */
  public boolean isRestoring() {
    return restore != null && !restore.finished();
  }

  /** Returns the epoch that the registry has if the changes so far are committed. */
  public long getEpoch() {
    return image.hasChanges() && !dryRun ? image.getNextEpoch() : image.getFromEpoch();
  }

  public int allocateTableId() {
    return ++lastTableId;
  }

  /** Leaves {@code count} ids unused after those given out, here and up to {@code lastId}. */
  public void skipTableIds(int lastId, int count) {
    lastTableId = Math.max(lastTableId, lastId) + count;
  }

  public void recordChange(String action, String summary, Collection<String> subjects) {
    recordChange(new Change(action, summary, List.copyOf(subjects), null, null));
  }

  /** Records a change of generations. {@code kinds} has "source" or "view" for each name. */
  public void recordGenerationChange(String action, List<String> names, List<String> kinds) {
    recordChange(
        new Change(
            action, Messages.formatList(names), List.copyOf(names), null, List.copyOf(kinds)));
  }

  public void recordChange(Change change) {
    changes.add(change);
  }

  public List<Change> getChanges() {
    return changes;
  }

  /** Returns an unretired source generation. */
  public SourceGeneration getSource(int id) {
    return Objects.requireNonNull(image.sources.find(id));
  }

  /**
   * Returns the unretired source generation that a request names; of an event source, the first
   * grouping.
   */
  public SourceGeneration getSource(String name, int number) {
    Names.checkWholeSource(name);
    return getSource(sources.getUnretired(new GenerationName(name, number)).id());
  }

  /** Returns the generations that a write to {@code source} changes, its own groupings first. */
  public List<Integer> listFedIds(SourceGeneration source) {
    List<Integer> ids = new ArrayList<>(source.listGroupingIds());
    getSource(source.getFirstGroupingId())
        .projectionIds()
        .forEach(id -> ids.addAll(getSource(id).listGroupingIds()));
    return ids;
  }

  /** Returns the unretired generations of the source {@code name}, with all their groupings. */
  public List<Integer> listGroupingIds(String name) {
    return sources.getUnretiredIds(Names.removeGroupingSuffix(name)).stream()
        .flatMap(id -> getSource(id).listGroupingIds().stream())
        .toList();
  }

  /** Like {@link #getSourceName}, but names the event source of a grouping, as commands do. */
  public String getWholeSourceName(int id) {
    return getSourceName(getSource(id).getFirstGroupingId());
  }

  /** Returns the unretired view generation that a request names. */
  public ViewGeneration getView(String name, int number) {
    int id = views.getUnretired(new GenerationName(name, number)).id();
    if (views.isRequestView(id)) {
      throw GenlockException.invalidArgument(
          "%s@%d is a request view, which has no rows and changes only with a manifest; create one, and promote it"
              .formatted(name, number));
    }
    return Objects.requireNonNull(image.views.find(id));
  }

  /** Caches {@link GenerationIndex#resolveId}, which a mass rollout calls for each routed view. */
  @SuppressWarnings("ReferenceEquality") // The index is immutable.
  public int resolveViewId(int id) {
    if (resolvedViews != views) {
      resolvedViews = views;
      resolvedViewIds.clear();
    }
    return resolvedViewIds.computeIfAbsent(id, views::resolveId);
  }

  /** Returns the state of a view generation. That of a request view follows from its inputs. */
  public GenerationState getViewState(int id) {
    if (views.isRequestView(id) && !views.isRetired(id)) {
      return getRequestView(id).inputs().stream()
          .map(input -> views.unretiredIdsByFingerprint().get(input.fingerprint()))
          .map(inputId -> inputId == null ? GenerationState.LAPSED : getViewState(inputId))
          .filter(state -> state != GenerationState.READY)
          .max(Comparator.naturalOrder())
          .orElse(GenerationState.READY);
    }
    ViewGeneration view = image.views.find(id);
    return view == null ? GenerationState.RETIRED : view.state();
  }

  /** Returns {@code name@N} of a source generation. */
  public String getSourceName(int id) {
    return sources.get(id).name().toString();
  }

  /** Returns {@code name@N} of a view generation. */
  public String getViewName(int id) {
    return views.get(id).name().toString();
  }

  public SourceDefinition getSourceDefinition(int id) {
    SourceGeneration source = image.sources.find(id);
    return source != null
        ? source.definition()
        : retiredSources.computeIfAbsent(
            id, _ -> sources.get(id).definition().unpack(SourceDefinition.class));
  }

  @SuppressWarnings("ReferenceEquality") // Views share the instance of an unchanged source.
  public ViewDefinition getViewDefinition(int id) {
    GenerationRecord generation = views.get(id);
    ViewGeneration view = image.views.find(id);
    SourceDefinition source = getSourceDefinition(generation.sourceId());
    if (view != null && view.definition().source() == source) {
      return view.definition();
    }
    ViewBody body =
        view != null
            ? ViewBody.of(view.definition())
            : generation.definition().unpack(ViewBody.class);
    return body.toDefinition(source);
  }

  public RequestViewDefinition getRequestView(int id) {
    return views.get(id).definition().unpack(RequestViewDefinition.class);
  }

  /** Returns the generation of each request view of the manifest of {@code route}. */
  public List<Integer> listRequestViewIds(Route route) {
    return getManifest(route.manifestId()).requestViews().stream()
        .map(binding -> resolveViewId(binding.viewIds().getFirst()))
        .toList();
  }

  /** Returns the request views of {@code manifest} with this cluster's generation numbers. */
  public List<RequestBinding> expandRequestViews(StoredManifest manifest) {
    List<RequestBinding> bindings = new ArrayList<>();
    for (StoredManifest.Binding binding : manifest.requestViews()) {
      int id = resolveViewId(binding.viewIds().getFirst());
      bindings.add(
          RequestBinding.of(
              binding.alias(),
              binding.keyFields(),
              views.get(id).name().number(),
              getRequestView(id)));
    }
    return bindings;
  }

  public FeatureView getFeatureView(int id) {
    return views.isRequestView(id) ? getRequestView(id) : getViewDefinition(id);
  }

  /** Returns the newest generation, retired or not, that {@code input} reads, or null. */
  public @Nullable GenerationRecord findInput(RequestInput input) {
    return views.getAllIds(input.view()).stream()
        .map(views::get)
        .filter(generation -> generation.fingerprint().equals(input.fingerprint()))
        .max(Comparator.comparingInt(GenerationRecord::id))
        .orElse(null);
  }

  /** Returns {@code name@N} of the generation that {@code input} reads. */
  public String getInputName(RequestInput input) {
    GenerationRecord generation = findInput(input);
    return generation == null
        ? input.view() + "@" + input.fingerprint()
        : generation.name().toString();
  }

  /** Returns the unretired generations that store the rows of a view: itself, or its inputs. */
  public List<Integer> listStoredViewIds(int viewId) {
    return !views.isRequestView(viewId)
        ? List.of(viewId)
        : getRequestView(viewId).inputs().stream()
            .flatMap(
                input ->
                    Stream.ofNullable(views.unretiredIdsByFingerprint().get(input.fingerprint())))
            .distinct()
            .toList();
  }

  /** Returns {@code name@N} of a view's source, or for a request view {@code request, input@N}. */
  public String formatOrigin(int viewId) {
    return views.isRequestView(viewId)
        ? getRequestView(viewId).inputs().stream()
            .map(input -> ", " + getInputName(input))
            .distinct()
            .collect(Collectors.joining("", RequestViewDefinition.REQUEST_NAMESPACE, ""))
        : getSourceName(views.get(viewId).sourceId());
  }

  /** Like {@link #findNeededLoad}, for the first such source of a view or of its inputs. */
  public @Nullable String findNeededLoadOfView(int viewId) {
    return listStoredViewIds(viewId).stream()
        .flatMap(id -> Stream.ofNullable(findNeededLoad(views.get(id).sourceId())))
        .findFirst()
        .orElse(null);
  }

  public SourceProgress getProgress(int sourceId) {
    return Objects.requireNonNull(progress.get(sourceId));
  }

  /** Returns {@code name@N} if the source generation still needs its initial load, else null. */
  public @Nullable String findNeededLoad(int sourceId) {
    SourceProgress sourceProgress = progress.get(sourceId);
    return sourceProgress == null || sourceProgress.complete()
        ? null
        : getWholeSourceName(sourceId);
  }

  /** Changes the progress of one source generation. */
  public void editProgress(int sourceId, Consumer<ProgressEditor> edit) {
    ProgressEditor editor =
        new ProgressEditor(getSource(sourceId), getProgress(sourceId), nowMicros);
    edit.accept(editor);
    progress = progress.plus(sourceId, editor.toProgress());
  }

  /** Returns the unretired generations of the same source, the oldest first. */
  public List<SourceGeneration> getGenerations(SourceGeneration source) {
    return sources.getUnretiredIds(source.definition().name()).stream()
        .map(this::getSource)
        .toList();
  }

  /** Returns the unretired generations of the same source that are newer, the oldest first. */
  public List<SourceGeneration> getSuccessors(SourceGeneration source) {
    return sources.getUnretiredIds(source.definition().name()).stream()
        .filter(id -> id > source.id())
        .map(this::getSource)
        .toList();
  }

  public Continuity getContinuity(int sourceId, long atMicros) {
    SourceGeneration source = getSource(sourceId);
    return new Continuity(
        source, getProgress(sourceId), getWriters(source.getFirstGroupingId()), atMicros);
  }

  /** Returns the writers of a source generation, ordered by name. */
  public Collection<WriterState> getWriters(int sourceId) {
    return writers.subMap(createWriterKey(sourceId, ""), createWriterKey(sourceId, "~")).values();
  }

  public @Nullable WriterState findWriter(int sourceId, String name) {
    return writers.get(createWriterKey(sourceId, name));
  }

  public void putWriter(int sourceId, WriterState writer) {
    writers = writers.plus(createWriterKey(sourceId, writer.name()), writer);
  }

  public void removeWriter(int sourceId, String name) {
    writers = writers.minus(createWriterKey(sourceId, name));
  }

  /** Returns the history of a source, which its groupings share. */
  public DataHistory getDataHistory(String sourceName) {
    return dataHistories.getOrDefault(Names.removeGroupingSuffix(sourceName), DataHistory.EMPTY);
  }

  public void editDataHistory(String sourceName, UnaryOperator<DataHistory> edit) {
    dataHistories =
        dataHistories.plus(
            Names.removeGroupingSuffix(sourceName), edit.apply(getDataHistory(sourceName)));
  }

  public StoredManifest getManifest(String id) {
    StoredManifest manifest = manifests.get(id);
    if (manifest == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "manifest %s is not registered; create or import it first"
              .formatted(GenlockException.formatValue(id)));
    }
    return manifest;
  }

  public Deployment getDeployment(String name) {
    Deployment deployment = image.deployments.find(name);
    if (deployment == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "deployment " + GenlockException.formatValue(name) + " does not exist");
    }
    return deployment;
  }

  public RouteHistory getRouteHistory(String deployment) {
    return routeHistories.getOrDefault(deployment, new RouteHistory(deployment, List.of(), 0));
  }
}
