package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The parsed contents of one or more definition files, before references are resolved. */
public record DefinitionDocument(
    List<EntityDefinition> entities,
    List<SourceDeclaration> sources,
    List<ViewDeclaration> views,
    List<RequestViewDeclaration> requestViews) {
  public static final int MAX_DEFINITION_COUNT = 10_000;

  public DefinitionDocument {
    entities = List.copyOf(entities);
    sources = List.copyOf(sources);
    views = List.copyOf(views);
    requestViews = List.copyOf(requestViews);
    int count = entities.size() + sources.size() + views.size() + requestViews.size();
    if (count > MAX_DEFINITION_COUNT) {
      throw GenlockException.limitExceeded(
          "found " + count + " definitions; the limit is " + MAX_DEFINITION_COUNT);
    }
  }

  /** Concatenates the documents of several files, which may refer to each other. */
  public static DefinitionDocument merge(List<DefinitionDocument> documents) {
    return new DefinitionDocument(
        documents.stream().flatMap(document -> document.entities.stream()).toList(),
        documents.stream().flatMap(document -> document.sources.stream()).toList(),
        documents.stream().flatMap(document -> document.views.stream()).toList(),
        documents.stream().flatMap(document -> document.requestViews.stream()).toList());
  }

  /**
   * Resolves each name to its definition in this document, or else in {@code registered}. A name
   * may be declared twice only with equal contents. Expressions are not checked here, and request
   * views are left to {@link #resolveRequestViews}.
   */
  public ResolvedDefinitions resolve(DefinitionLookup registered) {
    Map<String, EntityDefinition> entitiesByName = new LinkedHashMap<>();
    for (EntityDefinition entity : entities) {
      putUnique(entitiesByName, "entity", entity.name(), entity);
    }
    Map<String, SourceDefinition> sourcesByName = new LinkedHashMap<>();
    for (SourceDeclaration source : sources) {
      try {
        SourceDefinition resolved =
            source.resolve(names -> resolveEntities(source, names, entitiesByName, registered));
        // Constructing the other groupings checks them.
        putUnique(sourcesByName, "source", source.name(), resolved.listGroupings().get(0));
      } catch (GenlockException e) {
        throw e.withContext(source.location());
      }
    }
    Map<String, ViewDefinition> viewsByName = new LinkedHashMap<>();
    for (ViewDeclaration view : views) {
      try {
        SourceDefinition source = resolveSource(view, sourcesByName, registered);
        putUnique(viewsByName, "view", view.name(), view.resolve(source));
      } catch (GenlockException e) {
        throw e.withContext(view.location());
      }
    }
    return new ResolvedDefinitions(
        List.copyOf(entitiesByName.values()),
        List.copyOf(sourcesByName.values()),
        List.copyOf(viewsByName.values()));
  }

  /**
   * Returns the request views without repetitions, each after {@code check}.
   *
   * @param checkedViews the views of this document, with the dialects that their generations store,
   *     on which their fingerprints depend
   */
  public List<RequestViewDefinition> resolveRequestViews(
      List<ViewDefinition> checkedViews,
      DefinitionLookup registered,
      UnaryOperator<RequestViewDefinition> check) {
    Map<String, ViewDefinition> declared = new HashMap<>();
    checkedViews.forEach(view -> declared.put(view.name(), view));
    Set<String> requestNames =
        requestViews.stream().map(RequestViewDeclaration::name).collect(Collectors.toSet());
    Map<String, RequestViewDefinition> byName = new LinkedHashMap<>();
    for (RequestViewDeclaration view : requestViews) {
      try {
        if (declared.containsKey(view.name())) {
          throw invalidArgument(view.name() + " is declared both as a view and as a request view");
        }
        for (RequestViewDeclaration.Input input : view.inputs().values()) {
          if (input.generation() == null && requestNames.contains(input.view())) {
            throw invalidArgument(
                "view "
                    + input.view()
                    + " is a request view, which cannot be an input of "
                    + view.name());
          }
        }
        putUnique(
            byName, "request view", view.name(), check.apply(view.resolve(declared, registered)));
      } catch (GenlockException e) {
        throw e.withContext(view.location());
      }
    }
    return List.copyOf(byName.values());
  }

  private static List<EntityDefinition> resolveEntities(
      SourceDeclaration source,
      List<String> names,
      Map<String, EntityDefinition> declared,
      DefinitionLookup registered) {
    List<EntityDefinition> result = new ArrayList<>();
    for (String name : names) {
      EntityDefinition entity =
          declared.containsKey(name) ? declared.get(name) : registered.findEntity(name);
      if (entity == null) {
        throw invalidArgument(
            "source %s: entity %s is neither declared nor registered"
                .formatted(source.name(), formatValue(name)));
      }
      result.add(entity);
    }
    return result;
  }

  private static SourceDefinition resolveSource(
      ViewDeclaration view, Map<String, SourceDefinition> declared, DefinitionLookup registered) {
    Integer number = view.sourceGeneration();
    SourceDefinition source =
        number == null && declared.containsKey(view.source())
            ? declared.get(view.source())
            : registered.findSource(view.source(), number);
    if (source == null) {
      throw invalidArgument(
          number == null
              ? "view %s: source \"%s\" is neither declared nor registered"
                  .formatted(view.name(), view.source())
              : "view %s: source \"%s@%d\" is not registered"
                  .formatted(view.name(), view.source(), number));
    }
    return source;
  }

  private static <T> void putUnique(Map<String, T> byName, String kind, String name, T definition) {
    T previous = byName.putIfAbsent(name, definition);
    if (previous != null && !previous.equals(definition)) {
      throw invalidArgument(kind + " " + name + " is declared twice with different contents");
    }
  }
}
