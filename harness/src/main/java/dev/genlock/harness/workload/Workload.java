package dev.genlock.harness.workload;

import dev.genlock.core.definition.FeatureView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The entities, views and deployments that a {@link WorkloadSpec} describes. Equal specs give equal
 * workloads in every process. Immutable.
 */
public final class Workload {
  private final WorkloadSpec spec;
  private final List<WorkloadEntity> entities = new ArrayList<>();
  private final List<WorkloadView> views = new ArrayList<>();
  private final List<WorkloadDeployment> deployments = new ArrayList<>();
  private final WeightedChoice deploymentTraffic;
  private final @Nullable EventWorkload events;

  public Workload(WorkloadSpec spec) {
    this.spec = spec;
    RandomGenerator random = new SplittableRandom(spec.seed());
    spec.entities().forEach((name, entity) -> addEntity(name, entity, random));
    List<String> names = List.copyOf(spec.entities().keySet());
    List<WorkloadEntity> groupings =
        spec.events().entities().stream().map(name -> entities.get(names.indexOf(name))).toList();
    events = groupings.isEmpty() ? null : new EventWorkload(spec, groupings);
    List<FeatureView> eventViews = events == null ? List.of() : events.getViews();
    double[] trafficWeights = new double[spec.deployments().count()];
    List<List<WorkloadView>> viewsByEntity = entities.stream().map(this::getViews).toList();
    for (int index = 0; index < trafficWeights.length; index++) {
      trafficWeights[index] = StrictMath.pow(index + 1, -spec.deployments().zipfExponent());
      List<WorkloadView> selected = new ArrayList<>();
      viewsByEntity.forEach(candidates -> selectViews(candidates, selected, random));
      deployments.add(
          new WorkloadDeployment(index, "model_" + index, List.copyOf(selected), eventViews));
    }
    deploymentTraffic = new WeightedChoice(trafficWeights);
  }

  public WorkloadSpec getSpec() {
    return spec;
  }

  public @Nullable EventWorkload findEvents() {
    return events;
  }

  public List<WorkloadEntity> getEntities() {
    return Collections.unmodifiableList(entities);
  }

  /** Returns the index of the entity whose key varies within a call, or -1. */
  public int getCandidateEntityIndex() {
    return List.copyOf(spec.entities().keySet()).indexOf(spec.reads().candidateEntity());
  }

  public List<WorkloadView> getViews() {
    return Collections.unmodifiableList(views);
  }

  public List<WorkloadView> getViews(WorkloadEntity entity) {
    return views.stream().filter(view -> view.getEntity().index() == entity.index()).toList();
  }

  /** Returns the deployments, busiest first. */
  public List<WorkloadDeployment> getDeployments() {
    return Collections.unmodifiableList(deployments);
  }

  /** Returns the distribution of reads over the indexes of {@link #getDeployments}. */
  public WeightedChoice getDeploymentTraffic() {
    return deploymentTraffic;
  }

  private void addEntity(String name, WorkloadSpec.Entity entitySpec, RandomGenerator random) {
    WorkloadEntity entity = new WorkloadEntity(entities.size(), name, entitySpec, spec.keyType());
    entities.add(entity);
    int ordinal = 0;
    for (WorkloadSpec.ViewGroup group : entitySpec.viewGroups().values()) {
      for (int i = 0; i < group.viewCount(); i++, ordinal++) {
        List<ColumnKind> kinds = sampleKinds(random);
        if (isSelected(ordinal, entitySpec.embeddingViewFraction())) {
          kinds.add(ColumnKind.EMBEDDING);
        }
        boolean streaming = isSelected(ordinal, spec.writes().streamingSourceFraction());
        views.add(
            new WorkloadView(
                spec, views.size(), name + "_" + ordinal, entity, group, streaming, kinds, random));
      }
    }
  }

  /** Selects {@code fraction} of all ordinals, evenly spaced and starting with 0. */
  private static boolean isSelected(int ordinal, double fraction) {
    return Math.ceil((ordinal + 1) * fraction - 1e-9) > Math.ceil(ordinal * fraction - 1e-9);
  }

  private List<ColumnKind> sampleKinds(RandomGenerator random) {
    WorkloadSpec.Views shape = spec.views();
    int range = shape.maxFeatureCount() - shape.minFeatureCount();
    // The mean of a uniform variable raised to the power p is 1 / (p + 1).
    double power = range / Math.max(1e-9, shape.meanFeatureCount() - shape.minFeatureCount()) - 1;
    long extraCount = Math.round(range * StrictMath.pow(random.nextDouble(), Math.max(0, power)));
    ColumnKind[] allKinds = ColumnKind.values();
    WeightedChoice kindChoice =
        new WeightedChoice(
            Arrays.stream(allKinds)
                .mapToDouble(kind -> shape.typeWeights().getOrDefault(kind, 0.0))
                .toArray());
    List<ColumnKind> kinds = new ArrayList<>();
    while (kinds.size() < shape.minFeatureCount() + extraCount) {
      kinds.add(allKinds[kindChoice.sampleIndex(random)]);
    }
    // Only a number is certain to differ between any two generations.
    if (kinds.getFirst() == ColumnKind.BOOL || kinds.getFirst() == ColumnKind.EMBEDDING) {
      kinds.set(0, ColumnKind.FLOAT32);
    }
    return kinds;
  }

  /** Adds a weighted sample, without replacement, of one entity's views to {@code selected}. */
  private static void selectViews(
      List<WorkloadView> candidates, List<WorkloadView> selected, RandomGenerator random) {
    double[] weights =
        candidates.stream().mapToDouble(view -> view.getGroup().manifestWeight()).toArray();
    for (int i = 0; i < candidates.getFirst().getEntity().spec().viewsPerManifest(); i++) {
      int index = new WeightedChoice(weights).sampleIndex(random);
      selected.add(candidates.get(index));
      weights[index] = 0;
    }
  }
}
