package dev.genlock.registry.catalog.state;

import java.util.SortedMap;

/** The parts of a backup's catalog that were logged before its restore begins, by their indexes. */
public record CatalogUpload(String backupId, SortedMap<Integer, byte[]> parts) {}
