package dev.genlock.registry.catalog.continuity;

/** Identifies a writer within one source, by the number of the generation that it writes to. */
public record WriterId(int generation, String name) {}
