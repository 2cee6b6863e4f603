package dev.genlock.store.table;

/** A table that read loops can read too, through a {@link LookupBatch}, while it changes. */
public interface ViewTable extends SourceTable {
  /** See {@link TableDirectory#publish}. */
  void publishTo(TableDirectory directory, int tableId, long version);
}
