package dev.genlock.core.definition;

import java.util.List;

/** The definitions that a document declares, in its order and without repetitions. */
public record ResolvedDefinitions(
    List<EntityDefinition> entities, List<SourceDefinition> sources, List<ViewDefinition> views) {
  public ResolvedDefinitions {
    entities = List.copyOf(entities);
    sources = List.copyOf(sources);
    views = List.copyOf(views);
  }
}
