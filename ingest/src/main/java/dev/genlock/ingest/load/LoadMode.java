package dev.genlock.ingest.load;

/** What a load does to the stored rows. */
public enum LoadMode {
  /** Each key keeps its newest row, whether stored or loaded. */
  MERGE,

  /** The files are a full snapshot, which replaces all rows that are not dated after it. */
  REPLACE
}
