package dev.genlock.registry.catalog.generation;

import dev.genlock.aggregate.AggregateCost;
import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.core.definition.DefinitionDiff;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.registry.catalog.continuity.Continuity;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.GenerationRecord;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.registry.catalog.state.PackedValue;
import dev.genlock.transform.ViewChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Registers definitions: it numbers new generations, and reuses those whose fingerprints match. */
public final class DefinitionManager {
  /** Ends a plan, which precedes every apply, whose reply would not fit in a message. */
  private static final int MAX_PLANNED_CHANGE_COUNT = 250_000;

  private static final Set<String> GATE_SETTINGS =
      Set.of("initial_load", "max_lag", "retention", "inputs", "max_idle");

  private final CatalogEditor editor;
  private final IntFunction<List<Integer>> createShards;
  private final MemoryEstimator memory;
  private final Map<String, Set<String>> deploymentsByView = new HashMap<>();
  private final Map<List<Integer>, List<DefinitionChange>> changesBySourceIds = new HashMap<>();
  private final List<String> changedNames = new ArrayList<>();
  private final List<String> changedKinds = new ArrayList<>();
  private @Nullable Map<String, List<ViewGeneration>> undeclaredViews;

  /**
   * Prepares one apply.
   *
   * @param createShards adds the shards of a new keyspace to the image, given its id
   */
  public DefinitionManager(
      CatalogEditor editor, MemoryReport report, IntFunction<List<Integer>> createShards) {
    this.editor = editor;
    this.createShards = createShards;
    memory = new MemoryEstimator(editor, report);
  }

  public DefinitionsReply applyDefinitions(CheckedDefinitions definitions, boolean checkMemory) {
    definitions.entities().forEach(e -> editor.entities = editor.entities.plus(e.name(), e));
    indexDeployments(definitions);
    List<DefinitionsReply.Source> sources = new ArrayList<>();
    for (SourceDefinition source : definitions.sources()) {
      // The groupings of a new generation get one number, and consecutive table ids.
      int nextNumber = RestoreManager.getNextSourceNumber(editor, source.name());
      Long pauseMicros = RestoreManager.findInitialPauseMicros(editor, source.name());
      for (SourceDefinition grouping : source.listGroupings()) {
        sources.add(applySource(definitions, grouping, nextNumber, pauseMicros));
      }
    }
    List<DefinitionsReply.View> views = new ArrayList<>();
    long changeCount = 0;
    for (CheckedDefinitions.View view : definitions.views()) {
      views.add(applyView(view));
      changeCount += views.getLast().changes().size();
      if (!checkMemory && changeCount > MAX_PLANNED_CHANGE_COUNT) {
        throw GenlockException.limitExceeded(
            "the views have more than %d differences in all, counting those of their sources; apply them in parts"
                .formatted(MAX_PLANNED_CHANGE_COUNT));
      }
    }
    definitions.requestViews().forEach(view -> views.add(applyRequestView(view)));
    RetentionRules.checkViews(editor);
    if (checkMemory) {
      memory.checkFits("the backfill");
    }
    if (!changedNames.isEmpty()) {
      editor.recordGenerationChange("apply", changedNames, changedKinds);
    }
    return new DefinitionsReply(
        editor.getEpoch(), sources, views, memory.getRequiredBytes(), memory.getAvailableBytes());
  }

  private DefinitionsReply.Source applySource(
      CheckedDefinitions definitions,
      SourceDefinition definition,
      int nextNumber,
      @Nullable Long pauseMicros) {
    String name = definition.name();
    String fingerprint = Fingerprints.compute(definition);
    Integer existingId = editor.sources.unretiredIdsByFingerprint().get(fingerprint);
    Integer previousId = editor.sources.currentIds().get(name);
    List<DefinitionChange> changes =
        previousId == null
            ? List.of()
            : DefinitionDiff.compute(editor.getSourceDefinition(previousId), definition);
    List<String> affectedWriters = new ArrayList<>();
    SourceGeneration source;
    if (existingId != null) {
      requireInitialLoad(editor.getSource(existingId), definition);
      source = RetentionRules.applyDefinition(editor, editor.getSource(existingId), definition);
      RetentionRules.recordChange(editor, source);
      keepGapOfRemovedPushes(source);
    } else {
      RestoreManager.checkNumberIsDue(
          editor,
          new GenerationName(name, nextNumber),
          RestoreManager.getSourceNumberFloor(editor));
      if (previousId != null) {
        RetentionRules.adoptRetention(editor, previousId, definition);
      }
      List<Integer> projectionIds = new ArrayList<>();
      for (int olderId : editor.sources.getUnretiredIds(name)) {
        if (editor.getSourceDefinition(olderId).isExactProjectionOf(definition)) {
          projectionIds.add(olderId);
        }
        editor.getWriters(olderId).stream()
            .filter(WriterState::isOpen)
            .forEach(w -> affectedWriters.add(w.name() + " on " + editor.getSourceName(olderId)));
      }
      source =
          new SourceGeneration(
                  editor.allocateTableId(),
                  nextNumber,
                  fingerprint,
                  definition,
                  getOrCreateKeyspace(definition.entities()),
                  List.copyOf(projectionIds),
                  new TreeMap<>())
              .withReadableSinceMicros(SourceGeneration.NOT_READABLE)
              .withExpiryPausedAtMicros(pauseMicros);
      createProgress(editor, source);
    }
    if (!source.equals(editor.image.sources.find(source.id()))) {
      TieOrderRules.spreadTieOrder(editor, source);
      if (existingId != null) {
        recordChangedSettings(editor.getSource(existingId), definition);
      }
      putSource(source, existingId != null);
    }
    editor.sources = editor.sources.withCurrent(source.id());

    return new DefinitionsReply.Source(
        name,
        source.number(),
        fingerprint,
        existingId == null,
        changes,
        affectedWriters,
        existingId == null || !changes.isEmpty()
            ? listDependentViews(definitions, source)
            : List.of());
  }

  /** No {@code writer close} follows if {@code redefined} stops requiring pushes. */
  private void keepGapOfRemovedPushes(SourceGeneration redefined) {
    Continuity before = editor.getContinuity(redefined.id(), editor.nowMicros);
    Continuity after =
        new Continuity(redefined, before.progress(), before.writers(), editor.nowMicros);
    if (before.hasPushInput() && !after.hasPushInput()) {
      editor.editProgress(
          redefined.id(), progress -> progress.removeInput(SourceDefinition.PUSH_INPUT));
    }
  }

  static boolean addsLoadRequirement(SourceGeneration source, SourceDefinition definition) {
    return source.definition().initialLoad() == InitialLoad.NONE
        && definition.initialLoad() == InitialLoad.REQUIRED;
  }

  /** Takes back the completeness that only {@code initial_load: none} gave a generation. */
  private void requireInitialLoad(SourceGeneration source, SourceDefinition definition) {
    if (!addsLoadRequirement(source, definition)) {
      return;
    }
    if (!DataVersionManager.requireLoadedArchives(editor, source)) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "initial_load of source %1$s cannot become required, because a rollback is undoing its load; run 'genlock load %1$s --mode replace' first"
              .formatted(editor.getSourceName(source.id())));
    }
    if (editor.getProgress(source.id()).snapshotMicros() != SourceProgress.NONE) {
      return;
    }
    List<String> readyNames =
        editor.image.views.getAll().values().stream()
            .filter(view -> view.sourceId() == source.id() && view.state() == GenerationState.READY)
            .map(view -> editor.getViewName(view.id()))
            .toList();
    if (!readyNames.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "initial_load of source %1$s cannot become required, because %2$s can already be read without a load; run 'genlock load %1$s --mode replace' first, or keep initial_load: none"
              .formatted(editor.getSourceName(source.id()), Messages.formatList(readyNames)));
    }
    editor.editProgress(source.id(), ProgressEditor::markIncomplete);
  }

  private List<DefinitionsReply.DependentView> listDependentViews(
      CheckedDefinitions definitions, SourceGeneration source) {
    if (undeclaredViews == null) {
      undeclaredViews = Ownership.findUndeclaredViews(editor, definitions);
    }
    return undeclaredViews.getOrDefault(source.definition().name(), List.of()).stream()
        .map(
            view ->
                new DefinitionsReply.DependentView(
                    view.definition().name(),
                    view.number(),
                    view.definition().owner(),
                    editor.getSourceName(view.sourceId()),
                    view.sourceId() == source.id()
                        || source.projectionIds().contains(view.sourceId())))
        .toList();
  }

  /** These settings make no new generation, but change what the gate lets pass. */
  private void recordChangedSettings(SourceGeneration source, SourceDefinition definition) {
    String name = editor.getSourceName(source.id());
    for (DefinitionChange change : DefinitionDiff.compute(source.definition(), definition)) {
      if (GATE_SETTINGS.contains(change.field())) {
        editor.recordChange(
            "change setting",
            "%s of %s from %s to %s"
                .formatted(
                    change.field(),
                    name,
                    Objects.toString(change.before(), "undeclared"),
                    Objects.toString(change.after(), "undeclared")),
            List.of(name));
      }
    }
  }

  private void putSource(SourceGeneration source, boolean mayHaveViews) {
    saveSource(editor, source);
    if (mayHaveViews) {
      GenerationManager.markWaitingViewsReady(editor);
    }
    changedNames.add(editor.getSourceName(source.id()));
    changedKinds.add("source");
  }

  static void createProgress(CatalogEditor editor, SourceGeneration source) {
    editor.progress =
        editor.progress.plus(
            source.id(),
            SourceProgress.create(
                SourceManager.findHistoryMicros(editor, source.definition().name())));
  }

  /** Adds or replaces a source generation that has its progress. */
  static void saveSource(CatalogEditor editor, SourceGeneration source) {
    SourceDefinition definition = source.definition();
    GenerationName name = new GenerationName(definition.name(), source.number());
    editor.image.sources.put(source);
    editor.sources =
        editor.sources.withGeneration(
            new GenerationRecord(
                source.id(), name, source.fingerprint(), 0, PackedValue.pack(definition)));
    if (definition.initialLoad() == InitialLoad.NONE) {
      editor.editProgress(source.id(), ProgressEditor::markComplete);
    }
    GenerationManager.updateReadableTime(editor, source);
  }

  private DefinitionsReply.View applyView(CheckedDefinitions.View checked) {
    String name = checked.body().name();
    Integer sourceId = editor.sources.unretiredIdsByFingerprint().get(checked.sourceFingerprint());
    if (sourceId == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT, "the source of view " + name + " was retired during the apply");
    }
    SourceGeneration source = editor.getSource(sourceId);
    ViewDefinition definition = checked.body().toDefinition(source.definition());
    String fingerprint = checked.fingerprint();
    Integer existingId = editor.views.unretiredIdsByFingerprint().get(fingerprint);
    ViewGeneration existing = existingId == null ? null : editor.image.views.find(existingId);
    Integer previousId = editor.views.currentIds().get(name);
    List<DefinitionChange> changes =
        previousId == null ? List.of() : compareViews(previousId, definition, sourceId);
    ViewGeneration view =
        existing != null
            ? existing.withDefinition(definition)
            : new ViewGeneration(
                editor.allocateTableId(),
                RestoreManager.getNextViewNumber(editor, name),
                fingerprint,
                definition,
                sourceId,
                source.keyspaceId(),
                GenerationState.BACKFILLING,
                editor.image.getNextEpoch());
    if (!view.equals(existing)) {
      GenerationName generationName = new GenerationName(name, view.number());
      editor.image.views.put(view);
      editor.views =
          editor.views.withGeneration(
              new GenerationRecord(
                  view.id(),
                  generationName,
                  fingerprint,
                  sourceId,
                  PackedValue.pack(checked.body())));
      changedNames.add(generationName.toString());
      changedKinds.add("view");
    }
    editor.views = editor.views.withCurrent(view.id());
    boolean created = existing == null;
    return new DefinitionsReply.View(
        name,
        view.number(),
        fingerprint,
        created,
        view.state(),
        editor.getSourceName(sourceId),
        editor.findNeededLoad(sourceId),
        changes,
        created ? List.copyOf(deploymentsByView.getOrDefault(name, Set.of())) : List.of(),
        created ? memory.addBackfill(view) : 0,
        definition.isAggregate() ? estimateCost(definition) : null);
  }

  /** Returns a warning for each maintained view generation that can serve a value for a null. */
  public static List<String> describeOutdatedDialects(CatalogEditor editor) {
    List<String> warnings = new ArrayList<>();
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      List<String> features =
          view.state().isMaintained()
              ? ViewChecker.findFeaturesWithLostNulls(view.definition())
              : List.of();
      if (!features.isEmpty()) {
        warnings.add(
            ("the dialect of %s in view %s turns a null column with the name of a type into a value;"
                    + " apply the view without that dialect, promote the new generation and stop this one")
                .formatted(Messages.formatList(features), editor.getViewName(view.id())));
      }
    }
    return warnings;
  }

  private static DefinitionsReply.AggregateCost estimateCost(ViewDefinition view) {
    AggregateCost cost = AggregateCost.estimate(view);
    return new DefinitionsReply.AggregateCost(
        cost.eventBytes(), cost.summaryBytes(), cost.microsPerEvent());
  }

  private DefinitionsReply.View applyRequestView(RequestViewDefinition definition) {
    String name = definition.name();
    for (RequestInput input : definition.inputs()) {
      if (!editor.views.unretiredIdsByFingerprint().containsKey(input.fingerprint())) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "the input %s of request view %s was retired during the apply"
                .formatted(input.name(), name));
      }
    }
    String fingerprint = Fingerprints.compute(definition);
    Integer existingId = editor.views.unretiredIdsByFingerprint().get(fingerprint);
    Integer previousId = editor.views.currentIds().get(name);
    List<DefinitionChange> changes =
        previousId == null
            ? List.of()
            : DefinitionDiff.compute(
                editor.getFeatureView(previousId), definition, editor::getInputName);
    boolean created = existingId == null;
    int id = existingId == null ? editor.allocateTableId() : existingId;
    GenerationName generation =
        created
            ? new GenerationName(name, RestoreManager.getNextViewNumber(editor, name))
            : editor.views.get(id).name();
    if (created || !editor.getRequestView(id).equals(definition)) {
      editor.views =
          editor.views.withGeneration(
              new GenerationRecord(id, generation, fingerprint, 0, PackedValue.pack(definition)));
      changedNames.add(generation.toString());
      changedKinds.add("view");
    }
    editor.views = editor.views.withCurrent(id);
    return new DefinitionsReply.View(
        name,
        generation.number(),
        fingerprint,
        created,
        editor.getViewState(id),
        editor.formatOrigin(id),
        editor.findNeededLoadOfView(id),
        changes,
        created ? List.copyOf(deploymentsByView.getOrDefault(name, Set.of())) : List.of(),
        0,
        null);
  }

  private List<DefinitionChange> compareViews(int previousId, ViewDefinition view, int sourceId) {
    if (editor.views.isRequestView(previousId)) {
      return DefinitionDiff.compute(editor.getRequestView(previousId), view, editor::getInputName);
    }
    ViewDefinition previous = editor.getViewDefinition(previousId);
    List<DefinitionChange> sourceChanges =
        changesBySourceIds.computeIfAbsent(
            List.of(editor.views.get(previousId).sourceId(), sourceId),
            _ -> DefinitionDiff.computeSourceChanges(previous, view));
    return DefinitionDiff.compute(previous, view, sourceChanges);
  }

  private void indexDeployments(CheckedDefinitions definitions) {
    definitions.views().forEach(view -> deploymentsByView.put(view.body().name(), new TreeSet<>()));
    definitions.requestViews().forEach(view -> deploymentsByView.put(view.name(), new TreeSet<>()));
    Set<String> appliedNames = deploymentsByView.keySet();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      Set<String> admittedNames = AdmittedViews.getViewNames(editor, deployment);
      for (String name :
          appliedNames.size() < admittedNames.size() ? appliedNames : admittedNames) {
        Set<String> deploymentNames = deploymentsByView.get(name);
        if (deploymentNames != null && admittedNames.contains(name)) {
          deploymentNames.add(deployment.name());
        }
      }
    }
  }

  private int getOrCreateKeyspace(List<EntityDefinition> entities) {
    SortedMap<Integer, Keyspace> keyspaces = editor.image.keyspaces.getAll();
    for (Keyspace keyspace : keyspaces.values()) {
      if (keyspace.entities().equals(entities)) {
        return keyspace.id();
      }
    }
    int id = Math.max(editor.lastKeyspaceId, keyspaces.isEmpty() ? 0 : keyspaces.lastKey()) + 1;
    editor.image.keyspaces.put(new Keyspace(id, entities, createShards.apply(id)));
    return id;
  }
}
