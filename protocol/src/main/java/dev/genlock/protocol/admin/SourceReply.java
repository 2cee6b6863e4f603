package dev.genlock.protocol.admin;

import dev.genlock.core.definition.SourceDefinition;

/** A source generation. {@code complete} is true once no initial load is outstanding. */
public record SourceReply(
    String name,
    int generation,
    boolean retired,
    boolean complete,
    String fingerprint,
    SourceDefinition definition) {}
