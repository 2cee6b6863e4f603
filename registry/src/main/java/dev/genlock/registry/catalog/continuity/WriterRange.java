package dev.genlock.registry.catalog.continuity;

/**
 * The positions of one partition that one writer has delivered since its last loss, from {@code
 * from}, inclusive, to {@code to}, exclusive. Another writer's loss does not concern them.
 */
public record WriterRange(WriterId writer, long from, long to) {}
