package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.record.Copyable;
import java.util.Arrays;
import java.util.Objects;

/**
 * Erased keys of one entity, as keyed hashes. Shards remove the rows of these keys that are dated
 * up to {@code timeMicros}, and ignore later writes of such rows.
 *
 * @param id unique, because one command may add several records
 * @param entityName the entity, or its {@linkplain #qualifyName qualified name}
 * @param hashKey the key of the {@link ErasureHasher}. Each distinct one costs a hash per row.
 * @param digests at most {@link #MAX_KEY_COUNT} digests in sequence
 * @param coversStoredRows whether the time alone decides. Otherwise, as always below cluster
 *     version 3, shards also remove the rows with a later date that were written before {@code
 *     epoch}.
 * @param hasInt64Keys whether the entity had only the type int64 at the erasure. The record then
 *     also covers each string key that converts to one of its keys, such as "007" for 7.
 */
@Copyable
public record Erasure(
    long id,
    long epoch,
    long timeMicros,
    String entityName,
    byte[] hashKey,
    byte[] digests,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean coversStoredRows,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasInt64Keys)
    implements ErasureBuilder.With {
  public static final int MAX_KEY_COUNT = 4096;

  public Erasure(
      long id, long epoch, long timeMicros, String entityName, byte[] hashKey, byte[] digests) {
    this(id, epoch, timeMicros, entityName, hashKey, digests, false, false);
  }

  /**
   * Returns the name of a record that holds the other spellings which erased keys would have if
   * their entity had {@code type}. They match only keys of that type, and are not counted.
   */
  public static String qualifyName(String entityName, ValueType type) {
    return entityName + ':' + type.name();
  }

  public String getUnqualifiedName() {
    int index = entityName.indexOf(':');
    return index < 0 ? entityName : entityName.substring(0, index);
  }

  public boolean hasQualifiedName() {
    return entityName.contains(":");
  }

  public int getKeyCount() {
    return digests.length / ErasureHasher.DIGEST_LENGTH;
  }

  public Erasure withIdAndEpoch(long newId, long newEpoch) {
    return with().id(newId).epoch(newEpoch).build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Erasure erasure
        && id == erasure.id
        && epoch == erasure.epoch
        && timeMicros == erasure.timeMicros
        && coversStoredRows == erasure.coversStoredRows
        && hasInt64Keys == erasure.hasInt64Keys
        && entityName.equals(erasure.entityName)
        && Arrays.equals(hashKey, erasure.hashKey)
        && Arrays.equals(digests, erasure.digests);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, epoch);
  }
}
