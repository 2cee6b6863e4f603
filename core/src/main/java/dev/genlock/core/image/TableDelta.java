package dev.genlock.core.image;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.pcollections.PSortedMap;

/** The changes to one keyed collection of the image. */
public record TableDelta<K extends Comparable<? super K>, V>(List<V> updated, List<K> removed) {
  public boolean isEmpty() {
    return updated.isEmpty() && removed.isEmpty();
  }

  /** Adds the keys of the updated and the removed values to {@code keys}. */
  public void addKeysTo(Collection<K> keys, Function<V, K> getKey) {
    for (V value : updated) {
      keys.add(getKey.apply(value));
    }
    keys.addAll(removed);
  }

  <W> TableDelta<K, W> mapValues(Function<V, W> convert) {
    return new TableDelta<>(updated.stream().map(convert).toList(), removed);
  }

  PSortedMap<K, V> applyTo(PSortedMap<K, V> table, Function<V, K> getKey) {
    PSortedMap<K, V> result = table.minusAll(removed);
    for (V value : updated) {
      result = result.plus(getKey.apply(value), value);
    }
    return result;
  }
}
