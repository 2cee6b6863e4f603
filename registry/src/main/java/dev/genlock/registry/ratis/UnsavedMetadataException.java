package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.file.Path;

/** Ratis failed to replace one of its metadata files, logged that, and continued. */
final class UnsavedMetadataException extends IOException {
  private static final long serialVersionUID = 1;

  UnsavedMetadataException(Path file) {
    super("Ratis could not save " + file + "; its log names the cause");
  }
}
