package dev.genlock.client;

import dev.genlock.core.definition.ValueType;

/** A key field that every read of a reader must supply. Its type is int64 or string. */
public record KeyColumn(String name, ValueType type) {}
