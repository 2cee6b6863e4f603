package dev.genlock.core.definition;

import dev.genlock.core.error.GenlockException;

/**
 * A kind of object that rows describe.
 *
 * @param key the field that identifies the entity in writes and reads
 * @param type the key's type: int64 or string
 */
public record EntityDefinition(String name, String key, ValueType type) {
  public EntityDefinition {
    Names.checkName("entity name", name);
    Names.checkFieldName("entity key", key);
    if (type != ValueType.INT64 && type != ValueType.STRING) {
      throw GenlockException.invalidArgument(
          "entity " + name + " has type " + type + "; expected int64 or string");
    }
  }
}
