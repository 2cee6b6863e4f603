package dev.genlock.transform;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The compiled features of one view generation. Of an aggregate view it computes the {@link
 * AggregateInputs} of one event instead. Immutable and thread-safe.
 */
public final class ViewTransform {
  /**
   * The largest arithmetic expression that is computed on read, at about 1.5 ns per node. Stored
   * rows depend on it: a lower limit needs a backfill.
   */
  static final int MAX_READ_TIME_NODE_COUNT = 64;

  /** The views of a source share its layout, which can be far larger than their own. */
  private static final Map<SourceDefinition, RowLayout> SOURCE_LAYOUTS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final RowLayout sourceLayout;
  private final RowLayout outputLayout;
  private final List<FeatureProgram> programs;
  private final long[] stepLimits;
  private final @Nullable StoredColumn[] storedColumnsByFeature;
  private final List<StoredColumn> storedColumns;
  private final @Nullable AggregateInputs aggregateInputs;

  /** The projector of all features, compiled ahead of reads. Null for an aggregate view. */
  private final @Nullable ViewProjector wholeProjector;

  private ViewTransform(ViewDefinition view, RowLayout sourceLayout, boolean hasRelease1Limits) {
    this.sourceLayout = sourceLayout;
    aggregateInputs = view.isAggregate() ? new AggregateInputs(view, Dialects.FIRST) : null;
    List<FeatureDefinition> outputs =
        aggregateInputs == null ? view.features() : aggregateInputs.getInputs();
    outputLayout =
        aggregateInputs == null
            ? RowLayout.of(view)
            : RowLayout.ofColumns(
                outputs.stream()
                    .map(input -> ColumnDefinition.of(input.name(), input.type()))
                    .toList());
    programs =
        FeatureCompiler.compileAll(
            view, outputs, Scope.of(view.source()), sourceLayout, hasRelease1Limits);
    stepLimits = CostMeter.computeStepLimits(programs);
    if (hasRelease1Limits) {
      Arrays.fill(stepLimits, CostMeter.RELEASE_1_STEP_LIMIT);
    }
    storedColumnsByFeature = new StoredColumn[programs.size()];
    storedColumns = createStoredColumns(view, outputs);
    BitSet allOutputs = new BitSet();
    allOutputs.set(0, programs.size());
    wholeProjector = aggregateInputs == null ? compileProjector(allOutputs, null) : null;
  }

  private List<StoredColumn> createStoredColumns(
      ViewDefinition view, List<FeatureDefinition> outputs) {
    Map<Long, StoredColumn> columnsById = new TreeMap<>();
    String sourceFingerprint = null;
    for (int index = 0; index < programs.size(); index++) {
      FeatureDefinition feature = outputs.get(index);
      if (isComputedOnRead(programs.get(index), feature.type())) {
        continue;
      }
      if (sourceFingerprint == null) {
        sourceFingerprint = Fingerprints.compute(view.source());
      }
      BitSet onlyFeature = new BitSet();
      onlyFeature.set(index);
      StoredColumn column =
          new StoredColumn(
              sourceLayout,
              sourceFingerprint,
              feature,
              outputLayout.selectColumns(onlyFeature),
              programs.get(index),
              stepLimits[index]);
      storedColumnsByFeature[index] = column;
      columnsById.putIfAbsent(column.getId(), column);
    }
    return List.copyOf(columnsById.values());
  }

  private static boolean isComputedOnRead(FeatureProgram program, ValueType type) {
    return program instanceof FeatureProgram.Primitive primitive
        ? type.isFixedWidth()
            && !primitive.callsFunctions()
            && primitive.nodeCount() <= MAX_READ_TIME_NODE_COUNT
        : program instanceof FeatureProgram.Copy;
  }

  /**
   * Compiles every feature of the generation {@code view}, in its stored dialect.
   *
   * @throws GenlockException with INVALID_ARGUMENT, naming the first invalid feature
   */
  public static ViewTransform compile(ViewDefinition view) {
    return compile(view, false);
  }

  /** Compiles {@code view}, with the cost limits of release 0.1.0 if {@code hasRelease1Limits}. */
  public static ViewTransform compile(ViewDefinition view, boolean hasRelease1Limits) {
    RowLayout sourceLayout = SOURCE_LAYOUTS.computeIfAbsent(view.source(), RowLayout::of);
    return new ViewTransform(view, sourceLayout, hasRelease1Limits);
  }

  /** Compiles a sample view, because the first compilation loads classes for a second or more. */
  public static void loadCompiler() {
    SourceDefinition source =
        new SourceDefinition(
            "sample",
            List.of(),
            "event_time",
            null,
            List.of(ColumnDefinition.of("amount", ValueType.INT64)),
            InitialLoad.NONE,
            null,
            null,
            null);
    FeatureDefinition feature = FeatureDefinition.of("scaled", ValueType.INT64, "amount * 2");
    compile(new ViewDefinition("sample", source, List.of(feature), null, null, null));
  }

  /**
   * Creates an evaluator for one thread. Any thread may call this; it shares the compiled programs
   * and takes time linear in the number of features.
   */
  public TransformEvaluator createEvaluator() {
    return new TransformEvaluator(sourceLayout, outputLayout, programs, stepLimits);
  }

  /** Returns the distinct columns that {@link #createProjector} needs, by ascending id. */
  public List<StoredColumn> getStoredColumns() {
    return storedColumns;
  }

  /**
   * Creates the projector whose rows have {@code getOutputLayout().selectColumns(features)}. Any
   * thread may call this; it takes time linear in the size of the view. For an aggregate view, it
   * selects the {@linkplain AggregateInputs#selectInputs inputs} of {@code features}.
   *
   * @param features at least one, and only indexes of the view's features
   */
  public ViewProjector createProjector(BitSet features) {
    if (aggregateInputs != null) {
      return compileProjector(
          aggregateInputs.selectInputs(features),
          new ViewProjector.AggregateSelection(this, (BitSet) features.clone()));
    }
    return features.cardinality() == programs.size()
        ? Objects.requireNonNull(wholeProjector)
        : compileProjector(features, null);
  }

  private ViewProjector compileProjector(
      BitSet outputs, ViewProjector.@Nullable AggregateSelection aggregateSelection) {
    return new ProjectorCompiler(
            sourceLayout, outputLayout, programs, storedColumnsByFeature, outputs)
        .compile(aggregateSelection);
  }

  /** Returns the indexes of the source columns that the feature at {@code featureIndex} reads. */
  public List<Integer> listSourceColumns(int featureIndex) {
    return aggregateInputs == null
        ? programs.get(featureIndex).listSourceColumns()
        : aggregateInputs.listInputs(featureIndex).stream()
            .flatMap(input -> programs.get(input).listSourceColumns().stream())
            .distinct()
            .toList();
  }

  /** Returns null unless the view is an aggregate view. */
  public @Nullable AggregateInputs findAggregateInputs() {
    return aggregateInputs;
  }

  public int getFeatureCount() {
    return aggregateInputs == null ? programs.size() : aggregateInputs.getView().features().size();
  }

  public RowLayout getSourceLayout() {
    return sourceLayout;
  }

  public RowLayout getOutputLayout() {
    return outputLayout;
  }
}
