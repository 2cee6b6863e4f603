package dev.genlock.store.disk;

import java.nio.file.Path;

/** A log segment or checkpoint file, and the salt of its checksums. */
record RecordFile(Path path, long salt) {}
