package dev.genlock.client.read;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.RowLayout;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The plans and row layouts that this process has computed. A promotion keeps most views, and a
 * rollback returns to a manifest that was open before. Thread-safe.
 */
public final class ReadPlanCache {
  private static final Memo<Manifest, ReadPlan> PLANS = new Memo<>(ReadPlan::create);
  private static final Memo<ViewDefinition, RowLayout> LAYOUTS = new Memo<>(RowLayout::of);

  private ReadPlanCache() {}

  public static ReadPlan getPlan(Manifest manifest) {
    return PLANS.getValue(manifest.id(), manifest);
  }

  static RowLayout getLayout(AcceptedGeneration generation) {
    return LAYOUTS.getValue(generation.fingerprint(), generation.definition());
  }

  /** A stated id only finds an entry. It is not trusted, so the entry's input must be equal too. */
  private static final class Memo<I, V> {
    private static final int MAX_ENTRY_COUNT = 4096;

    private record Entry<I, V>(I input, V value) {}

    private final Map<String, SoftReference<Entry<I, V>>> entriesById = new ConcurrentHashMap<>();
    private final Function<I, V> computeValue;

    Memo(Function<I, V> computeValue) {
      this.computeValue = computeValue;
    }

    V getValue(String id, I input) {
      SoftReference<Entry<I, V>> reference = entriesById.get(id);
      Entry<I, V> entry = reference == null ? null : reference.get();
      if (entry == null || !Objects.equals(entry.input, input)) {
        if (entriesById.size() >= MAX_ENTRY_COUNT) {
          entriesById.clear();
        }
        entry = new Entry<>(input, computeValue.apply(input));
        entriesById.put(id, new SoftReference<>(entry));
      }
      return entry.value;
    }
  }
}
