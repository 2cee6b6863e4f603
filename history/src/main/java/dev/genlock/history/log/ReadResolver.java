package dev.genlock.history.log;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.history.file.Block;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.serving.LoggedRead;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds definitions to the logged reads of one manifest. Thread-safe. */
public final class ReadResolver {
  /** Only unusual selections of features exceed it. */
  private static final int MAX_CACHED_COUNT = 256;

  private final Manifest manifest;
  private final Map<List<LoggedRead.View>, Selection> selections = new ConcurrentHashMap<>();

  /** {@code header} is an encoded {@link StoredRead.Header}. */
  private record Selection(List<ServedView> views, byte[] header) {}

  public ReadResolver(Manifest manifest) {
    this.manifest = manifest;
  }

  ServedRead resolveRead(LoggedRead read) {
    return new ServedRead(manifest, read, getSelection(read).views);
  }

  /**
   * Returns the block of a client's read. It throws for a read that would fail a later query or
   * erasure.
   */
  public Block convertRead(LoggedRead read) {
    Selection selection = getSelection(read);
    for (LoggedRead.Vector vector : read.vectors()) {
      for (int index = 0; index < selection.views.size(); index++) {
        selection.views.get(index).checkRow(vector.rows().get(index));
      }
    }
    return StoredRead.createBlock(selection.header, read);
  }

  private Selection getSelection(LoggedRead read) {
    if (selections.size() > MAX_CACHED_COUNT) {
      selections.clear();
    }
    return selections.computeIfAbsent(read.views(), this::createSelection);
  }

  private Selection createSelection(List<LoggedRead.View> logged) {
    List<ServedView> views = logged.stream().map(view -> new ServedView(manifest, view)).toList();
    List<List<EntityDefinition>> entities =
        views.stream()
            .takeWhile(view -> view.binding instanceof ViewBinding)
            .map(view -> ((ViewBinding) view.binding).getEntities())
            .toList();
    return new Selection(
        views, MessageCodec.encode(new StoredRead.Header(manifest.id(), entities)));
  }
}
