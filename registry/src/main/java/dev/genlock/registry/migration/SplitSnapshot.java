package dev.genlock.registry.migration;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.genlock.protocol.codec.MessageCodec;
import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A snapshot that release 0.3.0 has encoded. Its write ledger is kept out of the trees, where it
 * would take several times the heap of the whole state.
 */
final class SplitSnapshot {
  /** Everything but the catalog. */
  final ObjectNode tree;

  /** The catalog without its write ledger. */
  final ObjectNode catalog;

  final List<CorrectionLedgerStep.OldEntry> writes;
  private final byte format;
  private final byte catalogFormat;

  static final class SplitCatalog {
    @JsonProperty List<CorrectionLedgerStep.OldEntry> writes = List.of();
    @JsonAnySetter ObjectNode otherFields = JsonNodeFactory.instance.objectNode();
  }

  SplitSnapshot(byte[] bytes) {
    format = bytes[0];
    tree = MessageCodec.decodeVersioned(format, bytes, ObjectNode.class);
    byte[] catalogBytes = tree.remove("catalog").binaryValue();
    catalogFormat = catalogBytes[0];
    SplitCatalog split =
        MessageCodec.decodeVersioned(catalogFormat, catalogBytes, SplitCatalog.class);
    catalog = split.otherFields;
    writes = split.writes;
  }

  /** Returns the snapshot in its old format, with an empty write ledger. */
  byte[] encodeWithoutWrites() {
    return MessageCodec.encodeVersioned(
        format,
        tree.deepCopy().put("catalog", MessageCodec.encodeVersioned(catalogFormat, catalog)));
  }
}
