package dev.genlock.registry.catalog.generation;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.FeatureReference;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DefinitionsReply;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The catalog that an empty cluster would have after one apply. It runs the registry's own rules,
 * so it refuses the same definitions and gives manifests the same ids.
 */
public final class OfflineCatalog {
  /** The limit of a registry node with a heap of 4 GiB. */
  private static final long MAX_TEXT_LENGTH = 64 << 20;

  private final CatalogEditor editor =
      new CatalogEditor(CatalogState.EMPTY, new ImageEditor(ClusterImage.EMPTY), 0, 0, true);
  private final DefinitionsReply definitions;

  /** Throws {@link GenlockException} if {@code files} are invalid, or use a name that they lack. */
  public OfflineCatalog(List<AdminRequest.DefinitionFile> files) {
    AtomicLong aliasedLength = new AtomicLong();
    CheckedDefinitions checked =
        CheckedDefinitions.check(
            editor,
            files,
            length -> {
              if (aliasedLength.addAndGet(length) > MAX_TEXT_LENGTH) {
                throw GenlockException.limitExceeded(
                    "the YAML aliases expand to more than " + MAX_TEXT_LENGTH + " characters");
              }
            });
    MemoryReport memory = new MemoryReport(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    definitions = new DefinitionManager(editor, memory, List::of).applyDefinitions(checked, false);
  }

  public DefinitionsReply getDefinitions() {
    return definitions;
  }

  /** A feature of {@code request} may omit its generation, which can only be 1. */
  public Manifest createManifest(AdminRequest.CreateManifest request) {
    List<String> features = request.features().stream().map(OfflineCatalog::addGeneration).toList();
    Manifest manifest =
        ManifestManager.expandManifest(
            editor,
            ManifestManager.buildManifest(
                editor, new AdminRequest.CreateManifest(features, request.allowDifferences())));
    return new Manifest(
        manifest.id(),
        manifest.features(),
        manifest.views().stream().map(OfflineCatalog::removeSourceNumbers).toList(),
        manifest.requestViews());
  }

  /**
   * A training set selects files by these numbers, which may mean other definitions in a cluster.
   */
  private static ViewBinding removeSourceNumbers(ViewBinding binding) {
    return new ViewBinding(
        binding.alias(),
        binding.view(),
        binding.keyFields(),
        binding.generations().stream()
            .map(
                generation ->
                    new AcceptedGeneration(
                        generation.number(),
                        generation.fingerprint(),
                        generation.definition(),
                        AcceptedGeneration.OFFLINE_SOURCE_NUMBER,
                        generation.hasRelease1Limits()))
            .toList());
  }

  private static String addGeneration(String feature) {
    FeatureReference reference = FeatureReference.parse(feature);
    if (reference.generations().stream().anyMatch(number -> number != 1)) {
      throw GenlockException.invalidArgument(
          "feature %s: without a cluster, every generation is numbered 1; write %s@1"
              .formatted(reference, reference.view()));
    }
    return new FeatureReference(
            reference.alias(),
            reference.keyFields(),
            reference.view(),
            List.of(1),
            reference.feature())
        .toString();
  }
}
