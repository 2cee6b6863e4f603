package dev.genlock.registry.migration;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.catalog.state.WriteLedger;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces the correction epoch of each entry in the write ledger by a token. A correction gets the
 * empty one, because its positions are unknown, so its repeat is refused.
 */
final class CorrectionLedgerStep implements CatalogStep {
  /** An entry of the write ledger of release 0.3.0. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record OldEntry(
      long keyHash,
      long rowsHash,
      int shareId,
      long createdMicros,
      long recordedMicros,
      long correctionEpoch) {}

  @Override
  public void convertCatalog(ObjectNode catalog, ObjectNode image, long timeMicros) {
    if (catalog.hasNonNull("writes")) {
      List<OldEntry> writes =
          List.of(MessageCodec.decodeTree(catalog.get("writes"), OldEntry[].class));
      catalog.set("writes", MessageCodec.encodeTree(convertEntries(writes)));
    }
  }

  static List<WriteLedger.Entry> convertEntries(List<OldEntry> writes) {
    return writes.stream()
        .map(
            write ->
                new WriteLedger.Entry(
                    write.keyHash,
                    write.rowsHash,
                    write.shareId,
                    write.createdMicros,
                    write.recordedMicros,
                    write.correctionEpoch == 0 ? null : ""))
        .toList();
  }
}
