package dev.genlock.protocol.admin;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.GenerationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view generation.
 *
 * @param source the source generation as {@code name@N}
 * @param neededLoad the source generation whose initial load is not sealed, or null
 * @param allGenerations the numbers of all generations of the view, retired ones included
 */
public record ViewReply(
    String name,
    int generation,
    GenerationState state,
    String fingerprint,
    String source,
    @Nullable String neededLoad,
    ViewDefinition definition,
    List<Integer> allGenerations) {}
