package dev.genlock.registry.ratis;

import java.io.IOException;

/** A file of a registry node fails its checksum. */
final class DamagedDataException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedDataException(String message) {
    super(message);
  }
}
