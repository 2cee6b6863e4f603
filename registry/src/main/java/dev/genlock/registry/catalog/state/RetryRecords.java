package dev.genlock.registry.catalog.state;

import dev.genlock.protocol.admin.WriteLedger;
import java.util.List;

/** The records by which the registry recognizes a repeated change or write. */
public record RetryRecords(List<SavedReply> replies, List<WriteLedger.Entry> writes) {
  public static final RetryRecords EMPTY = new RetryRecords(List.of(), List.of());
}
