package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One source generation, or one grouping of an event source, that a manifest's trained generations
 * read, with its history files.
 *
 * @param bindingIndexes the views of the manifest that read it
 */
record SourceUse(
    GenerationName name,
    SourceDefinition definition,
    TrainingSetRequest.History history,
    List<Integer> bindingIndexes) {
  /**
   * Finds the history of each source. The files of another generation are refused: they may have
   * the same columns in other units.
   */
  static List<SourceUse> resolveAll(
      Manifest manifest,
      Map<GenerationName, TrainingSetRequest.History> histories,
      boolean hasRecordedHistory) {
    Map<GenerationName, SourceUse> uses = new LinkedHashMap<>();
    for (int index = 0; index < manifest.views().size(); index++) {
      AcceptedGeneration view = manifest.views().get(index).getTrainedGeneration();
      SourceDefinition source = view.definition().source();
      String viewName = view.definition().name() + "@" + view.number();
      if (view.sourceNumber() == null) {
        throw invalidArgument(
            "the manifest has no source_number for %s; create it with genlock manifest create"
                .formatted(viewName));
      }
      checkRetention(view.definition(), viewName);
      String sourceName = Names.removeGroupingSuffix(source.name());
      GenerationName name =
          view.sourceNumber() == AcceptedGeneration.OFFLINE_SOURCE_NUMBER
              ? findOnlyGeneration(sourceName, histories.keySet())
              : new GenerationName(sourceName, view.sourceNumber());
      TrainingSetRequest.History history =
          histories.getOrDefault(
              name, hasRecordedHistory ? TrainingSetRequest.History.RECORDED : null);
      if (history == null) {
        throw invalidArgument(
            "%s needs the history of source %s, but the given sources are %s; add --source or --history"
                .formatted(viewName, name, histories.keySet()));
      }
      checkHistory(name, source, history);
      uses.computeIfAbsent(
              new GenerationName(source.name(), name.number()),
              _ -> new SourceUse(name, source, history, new ArrayList<>()))
          .bindingIndexes()
          .add(index);
    }
    return List.copyOf(uses.values());
  }

  /** A manifest from definition files does not tell which number a cluster gives its source. */
  private static GenerationName findOnlyGeneration(String source, Set<GenerationName> givenNames) {
    List<GenerationName> names =
        givenNames.stream().filter(name -> name.name().equals(source)).toList();
    if (names.size() > 1) {
      throw invalidArgument(
          "the manifest was created without a cluster, so it does not tell which of %s it reads; give only the files of the generation that has its definition"
              .formatted(names));
    }
    return names.isEmpty() ? new GenerationName(source, 1) : names.getFirst();
  }

  private static void checkHistory(
      GenerationName name, SourceDefinition source, TrainingSetRequest.History history) {
    if (source.isEventSource()
        && !(history.snapshots().isEmpty() && history.correctionPatterns().isEmpty())) {
      throw invalidArgument(
          "%s is an event source, which has no --snapshot or --correction; give its events and their retractions as --source"
              .formatted(name));
    } else if (!source.isEventSource() && history.completeSince() != null) {
      throw invalidArgument(
          "--complete-since applies only to event sources, and %s has no event_id".formatted(name));
    }
  }

  /** No fingerprint covers the retention, but a cluster has none that removes fresh rows. */
  private static void checkRetention(ViewDefinition view, String viewName) {
    Duration retention = view.source().retention();
    Duration maxStaleness = view.maxStaleness();
    if (!view.isAggregate()
        && retention != null
        && (maxStaleness == null || maxStaleness.compareTo(retention) > 0)) {
      throw invalidArgument(
          "retention %s is shorter than max_staleness %s of %s; a manifest cannot be edited"
              .formatted(Durations.format(retention), Durations.format(maxStaleness), viewName));
    }
  }
}
