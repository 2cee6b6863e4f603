package dev.genlock.client.write;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.ClientRequest;
import org.jspecify.annotations.Nullable;

/** The properties that all rows of a write call share, as {@link ClientRequest.Write} has them. */
public record WriteMode(
    ClientRequest.WriteKind kind, ClientRequest.@Nullable Writer writer, long correctionEpoch) {
  public WriteMode {
    boolean fenced =
        kind == ClientRequest.WriteKind.SESSION || kind == ClientRequest.WriteKind.REPLACE;
    if (fenced != (writer != null)) {
      throw GenlockException.invalidArgument(
          "writer must be given exactly when kind is SESSION or REPLACE, but kind is " + kind);
    }
    if ((kind == ClientRequest.WriteKind.OVERWRITE) != (correctionEpoch > 0)) {
      throw GenlockException.invalidArgument(
          "kind is %s and the correction epoch is %d; use SourceWriter.overwrite for a correction"
              .formatted(kind, correctionEpoch));
    }
  }

  public WriteMode(ClientRequest.WriteKind kind, ClientRequest.@Nullable Writer writer) {
    this(kind, writer, 0);
  }

  /** Returns whether the rows are part of a load or a restore, which no producer waits for. */
  boolean isBulk() {
    return kind == ClientRequest.WriteKind.LOAD
        || kind == ClientRequest.WriteKind.REPLACE
        || kind == ClientRequest.WriteKind.RESTORE;
  }
}
