package dev.genlock.protocol.admin;

import dev.genlock.core.definition.DefinitionChange;
import java.util.List;

/** The differences between two generations, which are named as {@code name@N}. */
public record DiffReply(String left, String right, List<DefinitionChange> differences) {}
