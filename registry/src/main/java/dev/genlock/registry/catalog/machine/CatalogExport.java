package dev.genlock.registry.catalog.machine;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.generation.RestoreManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.catalog.state.PackedValue;
import dev.genlock.registry.catalog.state.RetryRecords;
import dev.genlock.registry.catalog.tables.CatalogSnapshot;
import dev.genlock.registry.migration.BackupMigration;
import dev.genlock.registry.upgrade.CatalogUpgrade;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The catalog as a backup holds it: the snapshot, and the image without nodes and rosters. */
public final class CatalogExport {
  private static final byte FORMAT_VERSION = 4;

  /** That of release 0.4.0, whose records decode without a conversion of their trees. */
  private static final byte OLDEST_DECODABLE_FORMAT = 3;

  /** {@code version2ErasureIds} is null except in a converted backup of release 0.3.0. */
  record Content(
      long timeMicros,
      ImageDelta image,
      CatalogSnapshot snapshot,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> version2ErasureIds) {}

  private CatalogExport() {}

  /** Encodes the state of {@code editor}, a private copy, on any thread. */
  public static CatalogReply exportCatalog(
      CatalogEditor editor,
      String clusterId,
      List<HistoryReply.Entry> history,
      RetryRecords retryRecords) {
    RestoreManager.checkNotRestoring(editor);
    ImageEditor image = new ImageEditor(ClusterImage.createEmpty(editor.image.getClusterVersion()));
    image.skipToEpoch(editor.getEpoch());
    editor.image.keyspaces.getAll().values().forEach(image.keyspaces::put);
    editor.image.sources.getAll().values().forEach(image.sources::put);
    editor.image.views.getAll().values().forEach(image.views::put);
    editor.image.deployments.getAll().values().forEach(image.deployments::put);
    CatalogSnapshot snapshot = CatalogSnapshot.of(editor.toState(), retryRecords, history);
    byte[] bytes = encodeContent(new Content(editor.nowMicros, image.toDelta(), snapshot, null));
    List<CatalogReply.SourceTable> sources =
        editor.image.sources.getAll().values().stream()
            .map(
                source ->
                    new CatalogReply.SourceTable(
                        editor.getSourceName(source.id()), source.keyspaceId(), source.id()))
            .toList();
    return new CatalogReply(
        clusterId, editor.getEpoch(), Timestamps.toInstant(editor.nowMicros), sources, bytes);
  }

  /** Returns the export of any release in a format that this release decodes. */
  public static byte[] convertCatalog(byte[] bytes) {
    return bytes.length > 0 && bytes[0] > 0 && bytes[0] < OLDEST_DECODABLE_FORMAT
        ? encodeContent(BackupMigration.convertExport(bytes))
        : bytes;
  }

  public static RestoreManager.BackupCatalog decodeCatalog(byte[] bytes) {
    Content content =
        MessageCodec.decodeVersioned(FORMAT_VERSION, convertCatalog(bytes), PackedValue.class)
            .unpack(Content.class);
    ClusterImage image = ClusterImage.EMPTY.apply(content.image());
    ImageEditor upgraded = new ImageEditor(image);
    CatalogState state =
        CatalogUpgrade.upgradeCatalog(content.snapshot().toState(), upgraded, content.timeMicros());
    return new RestoreManager.BackupCatalog(
        content.timeMicros(),
        image.apply(upgraded.toDelta()).withEpoch(image.epoch()),
        state,
        content.snapshot().history(),
        new RetryRecords(content.snapshot().replies(), content.snapshot().toWriteLedger()),
        content.version2ErasureIds());
  }

  private static byte[] encodeContent(Object content) {
    return MessageCodec.encodeVersioned(FORMAT_VERSION, PackedValue.pack(content));
  }
}
