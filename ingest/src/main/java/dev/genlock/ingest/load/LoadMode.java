package dev.genlock.ingest.load;

/** What a load does to the stored rows whose keys its files lack. */
public enum LoadMode {
  /** They stay. */
  MERGE,

  /** The files are a full snapshot, so those that are not newer than it are deleted. */
  REPLACE
}
