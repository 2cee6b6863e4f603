package dev.genlock.store.archive;

/** Creates the archives of one node. Only the protocol loop calls it. */
public interface ArchiveFactory {
  RowArchive createArchive();
}
