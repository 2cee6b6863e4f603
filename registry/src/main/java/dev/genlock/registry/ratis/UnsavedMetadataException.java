package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.file.Path;

/** Ratis failed to replace one of its metadata files, after which it would continue. */
final class UnsavedMetadataException extends IOException {
  private static final long serialVersionUID = 1;

  UnsavedMetadataException(Path file) {
    super("Ratis could not save " + file + "; its log names the cause");
  }

  UnsavedMetadataException(Path file, IOException cause) {
    super("Ratis could not save " + file, cause);
  }
}
