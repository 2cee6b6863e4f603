package dev.genlock.registry.catalog.state;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * An immutable index of all source generations, or of all view generations. No lookup takes time in
 * proportion to the retired ones.
 *
 * @param kind {@code source} or {@code view}, for messages
 * @param allIds also has, with the id 0, the last of each run of generations that gc has removed,
 *     so that no number is given twice
 * @param currentIds for each name, the generation that was applied last
 */
@Copyable
public record GenerationIndex(
    String kind,
    PSortedMap<Integer, GenerationRecord> byId,
    PSortedMap<GenerationName, Integer> allIds,
    PSortedMap<GenerationName, Integer> unretiredIds,
    PSortedMap<String, Integer> unretiredIdsByFingerprint,
    PSortedMap<String, Integer> currentIds)
    implements GenerationIndexBuilder.With {

  private static final int REMOVED_ID = 0;

  public static GenerationIndex createEmpty(String kind) {
    return new GenerationIndex(
        kind,
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty());
  }

  public GenerationRecord get(int id) {
    return Objects.requireNonNull(byId.get(id));
  }

  /** Returns a generation, retired or not. Number 0 names the newest unretired one. */
  public GenerationRecord get(String name, int number) {
    Integer id = number == 0 ? findNewestId(name) : allIds.get(new GenerationName(name, number));
    if (id != null && id != REMOVED_ID && get(id).hasDefinition()) {
      return get(id);
    }
    if (id != null
        || (number > 0
            && selectName(allIds, name)
                .tailMap(new GenerationName(name, number), true)
                .containsValue(REMOVED_ID))) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_MAINTAINED,
          "%s %s@%d is retired, and gc has removed its definition".formatted(kind, name, number));
    }
    int lastNumber = getLastNumber(name);
    throw new GenlockException(
        ErrorCode.NOT_FOUND,
        lastNumber == 0
            ? "%s %s does not exist".formatted(kind, name)
            : number == 0
                ? "every generation of %s %s is retired".formatted(kind, name)
                : "%s %s@%d does not exist; the last generation is %d"
                    .formatted(kind, name, number, lastNumber));
  }

  /** Returns the generation that a change names, which must not be retired. */
  public GenerationRecord getUnretired(GenerationName name) {
    GenerationRecord generation = get(name.name(), name.number());
    if (!unretiredIds.containsKey(name)) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_MAINTAINED, "%s %s is retired".formatted(kind, name));
    }
    return generation;
  }

  public @Nullable Integer findNewestId(String name) {
    PSortedMap<GenerationName, Integer> generations = selectName(unretiredIds, name);
    return generations.isEmpty() ? null : generations.get(generations.lastKey());
  }

  /** Returns the generation that was applied last, or the newest one if that is retired. */
  public @Nullable Integer findAppliedId(String name) {
    Integer id = currentIds.get(name);
    return id == null || isRetired(id) ? findNewestId(name) : id;
  }

  /** Returns the highest number ever given to {@code name}, or 0. */
  public int getLastNumber(String name) {
    GenerationName last = allIds.floorKey(new GenerationName(name, Integer.MAX_VALUE));
    return last != null && last.name().equals(name) ? last.number() : 0;
  }

  /** Returns the ids of the unretired generations of {@code name}, the oldest first. */
  public List<Integer> getUnretiredIds(String name) {
    return List.copyOf(selectName(unretiredIds, name).values());
  }

  /** Returns the ids of all generations of {@code name}, retired or not. */
  public Collection<Integer> getAllIds(String name) {
    return selectName(allIds, name).values().stream().filter(id -> id != REMOVED_ID).toList();
  }

  /** Returns whether the generation of this index of views is that of a request view. */
  public boolean isRequestView(int id) {
    return get(id).sourceId() == 0;
  }

  public boolean isRetired(int id) {
    return !unretiredIds.containsKey(get(id).name());
  }

  /** Returns what {@link #withRemovedName} needs to rebuild this index. */
  public List<GenerationName> listRemovedNames() {
    return allIds.entrySet().stream()
        .filter(entry -> entry.getValue() == REMOVED_ID)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the unretired generation with the fingerprint of {@code id}, or else {@code id}. */
  public int resolveId(int id) {
    return unretiredIdsByFingerprint.getOrDefault(get(id).fingerprint(), id);
  }

  /** Adds or replaces an unretired generation. */
  public GenerationIndex withGeneration(GenerationRecord generation) {
    int id = generation.id();
    return new GenerationIndex(
        kind,
        byId.plus(id, generation),
        allIds.plus(generation.name(), id),
        unretiredIds.plus(generation.name(), id),
        unretiredIdsByFingerprint.plus(generation.fingerprint(), id),
        currentIds);
  }

  public GenerationIndex withCurrent(int id) {
    return withCurrentIds(currentIds.plus(get(id).name().name(), id));
  }

  public GenerationIndex withRetired(int id) {
    GenerationRecord generation = get(id);
    return with()
        .unretiredIds(unretiredIds.minus(generation.name()))
        .unretiredIdsByFingerprint(unretiredIdsByFingerprint.minus(generation.fingerprint()))
        .build();
  }

  /** Reduces a retired generation to its name and fingerprint. */
  public GenerationIndex withoutDefinition(int id) {
    String name = get(id).name().name();
    return with()
        .byId(byId.plus(id, get(id).withoutDefinition()))
        .currentIds(Objects.equals(currentIds.get(name), id) ? currentIds.minus(name) : currentIds)
        .build();
  }

  /** Removes the record of a retired generation. */
  public GenerationIndex withoutRecord(int id) {
    return with()
        .byId(byId.minus(id))
        .currentIds(withoutDefinition(id).currentIds())
        .build()
        .withRemovedName(get(id).name());
  }

  public GenerationIndex withRemovedName(GenerationName name) {
    PSortedMap<GenerationName, Integer> ids = allIds.plus(name, REMOVED_ID);
    Map.Entry<GenerationName, Integer> previous = selectName(ids, name.name()).lowerEntry(name);
    Map.Entry<GenerationName, Integer> next = selectName(ids, name.name()).higherEntry(name);
    if (previous != null && previous.getValue() == REMOVED_ID) {
      ids = ids.minus(previous.getKey());
    }
    if (next != null && next.getValue() == REMOVED_ID) {
      ids = ids.minus(name);
    }
    return withAllIds(ids);
  }

  private static PSortedMap<GenerationName, Integer> selectName(
      PSortedMap<GenerationName, Integer> ids, String name) {
    return ids.subMap(
        new GenerationName(name, 1), true, new GenerationName(name, Integer.MAX_VALUE), true);
  }
}
