package dev.genlock.protocol.admin;

import dev.genlock.core.definition.SourceDefinition;
import java.util.List;

/**
 * A source generation.
 *
 * @param complete true once no initial load is outstanding
 * @param allGenerations the numbers of all generations of the source, retired ones included
 */
public record SourceReply(
    String name,
    int generation,
    boolean retired,
    boolean complete,
    String fingerprint,
    SourceDefinition definition,
    List<Integer> allGenerations) {}
