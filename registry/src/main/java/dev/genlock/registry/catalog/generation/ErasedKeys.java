package dev.genlock.registry.catalog.generation;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Messages;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys of an erase request as keyed hashes, which is the only form in which they may be logged.
 *
 * @param digestsByEntity distinct digests in sequence
 * @param int64EntityNames the entities that have the type int64 in every source generation
 */
@SuppressWarnings("ArrayRecordComponent")
public record ErasedKeys(
    byte[] hashKey, SortedMap<String, byte[]> digestsByEntity, Set<String> int64EntityNames) {
  /**
   * Validates and hashes the keys, on any thread.
   *
   * @param randomHashKey used unless the cluster has a hash key already
   */
  public static ErasedKeys hashKeys(
      CatalogEditor editor, AdminRequest.Erase request, byte[] randomHashKey) {
    long keyCount = request.countKeys();
    if (keyCount == 0) {
      throw invalidArgument("keys is empty; expected at least one key of an entity");
    }
    if (keyCount > AdminRequest.Erase.MAX_KEY_COUNT) {
      throw GenlockException.limitExceeded(
          "the erasure has %d keys; the limit for one command is %d"
              .formatted(keyCount, AdminRequest.Erase.MAX_KEY_COUNT));
    }
    Erasure newest = ErasureManager.findNewestRecord(editor.image.erasures.getAll());
    byte[] hashKey = newest == null ? randomHashKey : newest.hashKey();
    ErasureHasher hasher = new ErasureHasher(hashKey);
    SortedMap<String, byte[]> digestsByEntity = new TreeMap<>();
    Set<String> int64EntityNames = new TreeSet<>();
    request
        .keys()
        .forEach(
            (entityName, keys) -> {
              List<KeyCodec> codecs = listCodecs(editor, entityName);
              if (codecs.stream().allMatch(KeyCodec::isSingleInt64)) {
                int64EntityNames.add(entityName);
              }
              Set<Object> parts = new LinkedHashSet<>();
              keys.forEach(key -> parts.addAll(canonicalizeKey(codecs, entityName, key)));
              digestsByEntity.put(entityName, computeDigests(hasher, entityName, parts));
              addOtherSpellings(hasher, entityName, keys, parts, digestsByEntity);
            });
    return new ErasedKeys(hashKey, digestsByEntity, int64EntityNames);
  }

  /** Returns the records of an erasure, which have no ids yet. */
  public List<Erasure> toRecords(long epoch, long timeMicros) {
    int recordBytes = Erasure.MAX_KEY_COUNT * ErasureHasher.DIGEST_LENGTH;
    List<Erasure> records = new ArrayList<>();
    digestsByEntity.forEach(
        (entityName, digests) -> {
          for (int start = 0; start < digests.length; start += recordBytes) {
            int end = Math.min(start + recordBytes, digests.length);
            byte[] part = Arrays.copyOfRange(digests, start, end);
            records.add(
                new Erasure(0, epoch, timeMicros, entityName, hashKey, part)
                    .withHasInt64Keys(int64EntityNames.contains(entityName)));
          }
        });
    return records;
  }

  /** Covers the keys after a change of the entity's type, or in a cluster where it has another. */
  private static void addOtherSpellings(
      ErasureHasher hasher,
      String entityName,
      List<String> keys,
      Set<Object> parts,
      Map<String, byte[]> digestsByEntity) {
    Set<String> coveredTexts = parts.stream().map(String::valueOf).collect(Collectors.toSet());
    for (ValueType type : List.of(ValueType.INT64, ValueType.STRING)) {
      KeyCodec codec = KeyCodec.of(List.of(new EntityDefinition(entityName, "key", type)));
      List<Object> spellings = new ArrayList<>();
      for (String key : keys) {
        try {
          spellings.addAll(canonicalizeKey(List.of(codec), entityName, key));
        } catch (GenlockException _) {
          // No row of that type can have the key.
        }
      }
      spellings.removeIf(part -> coveredTexts.contains(String.valueOf(part)));
      if (!spellings.isEmpty()) {
        String name = Erasure.qualifyName(entityName, type);
        digestsByEntity.put(name, computeDigests(hasher, name, spellings));
      }
    }
  }

  private static byte[] computeDigests(
      ErasureHasher hasher, String name, Collection<Object> parts) {
    SortedSet<byte[]> digests = new TreeSet<>(Arrays::compare);
    parts.forEach(part -> digests.add(hasher.computeDigest(name, part)));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    digests.forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  /** Returns a codec for each type of the entity, which source generations may disagree on. */
  private static List<KeyCodec> listCodecs(CatalogEditor editor, String entityName) {
    Map<ValueType, KeyCodec> codecs = new EnumMap<>(ValueType.class);
    Stream<EntityDefinition> sourceEntities =
        editor.image.sources.getAll().values().stream()
            .flatMap(source -> source.definition().entities().stream());
    Stream.concat(editor.entities.values().stream(), sourceEntities)
        .filter(entity -> entity.name().equals(entityName))
        .forEach(
            entity -> codecs.computeIfAbsent(entity.type(), _ -> KeyCodec.of(List.of(entity))));
    if (codecs.isEmpty()) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "entity %s does not exist; the entities are: %s"
              .formatted(formatValue(entityName), Messages.formatList(editor.entities.keySet())));
    }
    return List.copyOf(codecs.values());
  }

  /** Returns the stored form of {@code key} for each type that accepts it. One must. */
  private static List<Object> canonicalizeKey(
      List<KeyCodec> codecs, String entityName, String key) {
    List<Object> parts = new ArrayList<>();
    List<GenlockException> refusals = new ArrayList<>();
    for (KeyCodec codec : codecs) {
      try {
        byte[] encoded = codec.encodeParts(key);
        parts.addAll(codec.decode(encoded, 0, encoded.length));
      } catch (GenlockException e) {
        refusals.add(e);
      }
    }
    if (parts.isEmpty()) {
      throw refusals.getFirst().withContext("entity " + entityName);
    }
    return parts;
  }
}
