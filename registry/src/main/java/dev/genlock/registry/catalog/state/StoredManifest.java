package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.record.Copyable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A manifest that refers to its generations by table id.
 *
 * @param features an array of {@link ManifestFeature}
 * @param createdMicros when it was last created or imported
 * @param admitted whether any deployment has ever admitted it
 * @param requestViews each has one generation, and its inputs among {@code views}
 */
@Copyable
public record StoredManifest(
    String id,
    PackedValue features,
    List<Binding> views,
    long createdMicros,
    boolean admitted,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Binding> requestViews)
    implements StoredManifestBuilder.With {

  /** Most manifests of a catalog bind the same views in the same way. */
  private static final Interner<Binding> BINDINGS = Interners.newWeakInterner();

  public StoredManifest {
    views = views.stream().map(BINDINGS::intern).toList();
    requestViews =
        requestViews == null ? List.of() : requestViews.stream().map(BINDINGS::intern).toList();
  }

  /** One view binding. {@code viewIds} are the accepted generations, the trained one first. */
  public record Binding(
      @Nullable String alias, String view, List<String> keyFields, List<Integer> viewIds)
      implements RetainedSize.Interned {}

  /** Returns the bindings of views, and then those of request views. */
  public List<Binding> listBindings() {
    return Stream.concat(views.stream(), requestViews.stream()).toList();
  }

  /** Returns the accepted generations of all bindings. */
  public List<Integer> listViewIds() {
    return listBindings().stream().flatMap(binding -> binding.viewIds().stream()).toList();
  }
}
