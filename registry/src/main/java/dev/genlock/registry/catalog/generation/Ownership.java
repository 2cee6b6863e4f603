package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewBody;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.security.Principal;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Relates an apply to the definitions of other teams. */
public final class Ownership {
  private Ownership() {}

  /**
   * Refuses an apply that changes a name outside {@code ownedNames}, unless that is null. Unchanged
   * definitions and new entities need no owner.
   */
  public static void checkDefinitions(
      CatalogEditor editor, CheckedDefinitions definitions, @Nullable List<String> ownedNames) {
    if (ownedNames == null) {
      return;
    }
    List<String> refused = new ArrayList<>();
    for (EntityDefinition entity : definitions.entities()) {
      if (!Principal.matchesName(ownedNames, entity.name())
          && !entity.equals(editor.entities.getOrDefault(entity.name(), entity))) {
        refused.add("entity " + entity.name());
      }
    }
    for (SourceDefinition source : definitions.sources()) {
      if (!Principal.matchesName(ownedNames, source.name()) && !isCurrent(editor, source)) {
        refused.add("source " + source.name());
      }
    }
    for (CheckedDefinitions.View view : definitions.views()) {
      if (!Principal.matchesName(ownedNames, view.body().name()) && !isCurrent(editor, view)) {
        refused.add("view " + view.body().name());
      }
    }
    for (RequestViewDefinition view : definitions.requestViews()) {
      Integer id = editor.views.currentIds().get(view.name());
      boolean isCurrent =
          id != null && !editor.views.isRetired(id) && editor.getFeatureView(id).equals(view);
      if (!Principal.matchesName(ownedNames, view.name()) && !isCurrent) {
        refused.add("view " + view.name());
      }
    }
    if (!refused.isEmpty()) {
      throw new GenlockException(
          ErrorCode.PERMISSION_DENIED,
          "the files change %s, but the token is the owner only of %s"
              .formatted(Messages.formatList(refused), ownedNames));
    }
  }

  /** Returns whether the caller is an admin, or the owner of a source or of its groupings. */
  public static boolean ownsSource(AdminOptions options, String sourceName) {
    List<String> ownedNames = options.ownedNames();
    return ownedNames == null
        || Principal.matchesName(ownedNames, Names.removeGroupingSuffix(sourceName));
  }

  /**
   * Returns {@code evidence} with a size of 0 for other teams' sources and their views, if the
   * caller is an owner. Its own expressions can make these sizes spell stored values.
   */
  public static Evidence omitForeignSizes(
      CatalogEditor editor, AdminOptions options, Evidence evidence) {
    if (options.ownedNames() == null || options.ownedNames().isEmpty()) {
      return evidence;
    }
    IntPredicate isOwned =
        sourceId -> {
          SourceGeneration source = editor.image.sources.find(sourceId);
          return source != null && ownsSource(options, source.definition().name());
        };
    return evidence
        .withSources(
            evidence.sources().stream()
                .map(report -> isOwned.test(report.sourceId()) ? report : report.withByteCount(0))
                .toList())
        .withViews(
            evidence.views().stream()
                .map(
                    report -> {
                      ViewGeneration view = editor.image.views.find(report.viewId());
                      return view != null && isOwned.test(view.sourceId())
                          ? report
                          : report.withByteCount(0);
                    })
                .toList());
  }

  /** Returns the unretired view generations that the files do not declare, by source name. */
  static Map<String, List<ViewGeneration>> findUndeclaredViews(
      CatalogEditor editor, CheckedDefinitions definitions) {
    Set<String> declaredNames =
        definitions.views().stream().map(view -> view.body().name()).collect(Collectors.toSet());
    return editor.image.views.getAll().values().stream()
        .filter(view -> !declaredNames.contains(view.definition().name()))
        .collect(Collectors.groupingBy(view -> view.definition().source().name()));
  }

  private static boolean isCurrent(CatalogEditor editor, SourceDefinition definition) {
    Integer id = editor.sources.currentIds().get(definition.name());
    SourceGeneration current = id == null ? null : editor.image.sources.find(id);
    return current != null && current.definition().equals(definition);
  }

  private static boolean isCurrent(CatalogEditor editor, CheckedDefinitions.View view) {
    Integer id = editor.views.currentIds().get(view.body().name());
    ViewGeneration current = id == null ? null : editor.image.views.find(id);
    return current != null
        && current.fingerprint().equals(view.fingerprint())
        && ViewBody.of(current.definition()).equals(view.body());
  }
}
