package dev.genlock.registry.catalog.generation;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.core.definition.DefinitionDocument;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.ResolvedDefinitions;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewBody;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.transform.ViewChecker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Definitions whose names are resolved and whose expressions are type-checked. */
public record CheckedDefinitions(
    List<EntityDefinition> entities,
    List<SourceDefinition> sources,
    List<View> views,
    List<RequestViewDefinition> requestViews) {

  /** A view over the source generation with {@code sourceFingerprint}. */
  public record View(ViewBody body, String fingerprint, String sourceFingerprint) {
    static View of(ViewDefinition view) {
      return new View(
          ViewBody.of(view), Fingerprints.compute(view), Fingerprints.compute(view.source()));
    }
  }

  private record ViewResult(ViewDefinition view, Optional<Refusal> refusal) {}

  private static final int MAX_FILE_COUNT = 10_000;

  /** Parses and checks {@code files}. This is slow, so it must not run on the event loop. */
  public static CheckedDefinitions check(
      CatalogEditor editor,
      List<AdminRequest.DefinitionFile> files,
      LongConsumer countAliasedText) {
    if (files.size() > MAX_FILE_COUNT) {
      throw GenlockException.limitExceeded(
          "files has " + files.size() + " entries; the limit is " + MAX_FILE_COUNT);
    }
    DefinitionDocument document =
        DefinitionDocument.merge(
            files.stream()
                .map(file -> DefinitionParser.parse(file.name(), file.text(), countAliasedText))
                .toList());
    ResolvedDefinitions resolved = document.resolve(new Lookup(editor));
    Map<String, String> locations = new HashMap<>();
    document.views().forEach(view -> locations.putIfAbsent(view.name(), view.location()));
    List<ViewResult> results =
        resolved.views().parallelStream().map(view -> checkView(editor, view, locations)).toList();
    Messages.throwIfRefused(results.stream().flatMap(result -> result.refusal().stream()).toList());
    List<ViewDefinition> views = results.stream().map(ViewResult::view).toList();
    CheckedDefinitions checked =
        new CheckedDefinitions(
            resolved.entities(),
            resolved.sources(),
            views.parallelStream().map(View::of).toList(),
            document.resolveRequestViews(views, new Lookup(editor), ViewChecker::check));
    MessageCodec.checkText(checked);
    return checked;
  }

  private static ViewResult checkView(
      CatalogEditor editor, ViewDefinition declared, Map<String, String> locations) {
    try {
      ViewDefinition checked = ViewAggregator.check(declared);

      return new ViewResult(checked, Optional.empty());
    } catch (GenlockException e) {
      // A generation that was admitted before a limit existed can still be applied unchanged.
      Integer id = editor.views.unretiredIdsByFingerprint().get(Fingerprints.compute(declared));
      return new ViewResult(
          declared,
          id != null
                  && listExpressions(editor.getViewDefinition(id)).equals(listExpressions(declared))
              ? Optional.empty()
              : Optional.of(
                  new Refusal(
                      e.getCode(), locations.get(declared.name()) + ": " + e.getMessage())));
    }
  }

  private static List<String> listExpressions(ViewDefinition view) {
    return view.features().stream()
        .map(f -> Objects.requireNonNullElse(f.expression(), f.name()))
        .toList();
  }

  private record Lookup(CatalogEditor editor) implements DefinitionLookup {
    @Override
    public @Nullable EntityDefinition findEntity(String name) {
      return editor.entities.get(name);
    }

    @Override
    public @Nullable SourceDefinition findSource(String name, @Nullable Integer number) {
      if (number == null) {
        Integer id = editor.sources.findAppliedId(name);
        return id == null ? null : editor.getSourceDefinition(id);
      }
      return number > editor.sources.getLastNumber(name)
          ? null
          : editor.getSource(name, number).definition();
    }

    @Override
    public @Nullable FeatureView findView(String name, @Nullable Integer number) {
      if (number == null) {
        Integer id = editor.views.findAppliedId(name);
        return id == null ? null : editor.getFeatureView(id);
      }
      return number > editor.views.getLastNumber(name)
          ? null
          : editor.getFeatureView(editor.views.getUnretired(new GenerationName(name, number)).id());
    }
  }
}
