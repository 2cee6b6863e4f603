package dev.genlock.history.file;

import dev.genlock.location.DataLocation;
import java.io.IOException;

/** A table's file was read whole, and differs from what the node wrote. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(DataLocation file) {
    super(
        file
            + " is damaged: its size or checksum differs from the index; restore it from a copy,"
            + " or delete it, which makes its period a gap");
  }
}
