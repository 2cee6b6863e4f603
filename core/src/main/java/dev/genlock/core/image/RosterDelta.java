package dev.genlock.core.image;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * The changes to the rosters. Readers, departing and delayed readers, target caches and durable
 * voters are listed once per node and not once per shard, so the size grows with the sum of the
 * nodes and shards, not their product. See journal/cache-membership.md.
 *
 * @param updated the rosters of which anything changed other than those five lists and an increment
 *     of the version. They omit the lists, except in the snapshots of release 0.1.0.
 * @param memberChanges the edits of the five lists
 */
public record RosterDelta(
    List<Roster> updated, List<Integer> removed, List<MemberChange> memberChanges) {
  public static final RosterDelta EMPTY = new RosterDelta(List.of(), List.of(), List.of());

  /** An edit that applies to each of {@code shardIds}. */
  public record MemberChange(
      List<Integer> shardIds,
      Edit<Roster.Reader> readers,
      Edit<Roster.Departing> departing,
      Edit<String> caches,
      Edit<String> durable,
      Edit<Roster.Reader> delayedReaders) {
    /** The snapshots of releases before 0.4.0 have no {@code delayedReaders}. */
    public MemberChange {
      delayedReaders = Objects.requireNonNullElse(delayedReaders, Edit.createEmpty());
    }
  }

  /** The elements that one list gains and loses. */
  public record Edit<T>(List<T> added, List<T> removed) {
    /** Compares two lists that are sorted by {@code order}, in linear time. */
    public static <T> Edit<T> between(List<T> before, List<T> after, Comparator<T> order) {
      Edit<T> edit = createEmpty();
      int beforeIndex = 0;
      int afterIndex = 0;
      while (beforeIndex < before.size() && afterIndex < after.size()) {
        T oldElement = before.get(beforeIndex);
        T newElement = after.get(afterIndex);
        if (oldElement.equals(newElement)) {
          beforeIndex++;
          afterIndex++;
        } else if (order.compare(oldElement, newElement) < 0) {
          edit.removed.add(before.get(beforeIndex++));
        } else {
          edit.added.add(after.get(afterIndex++));
        }
      }
      edit.removed.addAll(before.subList(beforeIndex, before.size()));
      edit.added.addAll(after.subList(afterIndex, after.size()));
      return edit;
    }

    /** Returns {@code elements} without those removed, followed by those added. */
    public List<T> applyTo(List<T> elements) {
      if (added.isEmpty() && removed.isEmpty()) {
        return elements;
      }
      List<T> result = new ArrayList<>(elements);
      if (!removed.isEmpty()) {
        Set<T> removedSet = new HashSet<>(removed);
        result.removeIf(removedSet::contains);
      }
      result.addAll(added);
      return result;
    }

    private static <T> Edit<T> createEmpty() {
      return new Edit<>(new ArrayList<>(), new ArrayList<>());
    }
  }

  /** The snapshots of release 0.1.0 have no {@code memberChanges}. */
  public RosterDelta {
    memberChanges = Objects.requireNonNullElse(memberChanges, List.of());
  }

  public boolean isEmpty() {
    return updated.isEmpty() && removed.isEmpty() && memberChanges.isEmpty();
  }

  /** Returns the ids of the shards that were added, changed or removed. */
  public SortedSet<Integer> collectShardIds() {
    SortedSet<Integer> shardIds = new TreeSet<>(removed);
    updated.forEach(roster -> shardIds.add(roster.shardId()));
    memberChanges.forEach(change -> shardIds.addAll(change.shardIds));
    return shardIds;
  }

  /** Returns the readers that became departing in any shard. */
  public List<Roster.Departing> listAddedDeparting() {
    return memberChanges.stream().flatMap(change -> change.departing.added.stream()).toList();
  }

  /** Encodes {@code changes}, which replace whole rosters of {@code older}. */
  static RosterDelta create(Map<Integer, Roster> older, TableDelta<Integer, Roster> changes) {
    List<Roster> updated = new ArrayList<>();
    ShardsByElement<Roster.Reader> readers =
        new ShardsByElement<>(Roster::readers, Roster.READER_ORDER);
    ShardsByElement<Roster.Departing> departing =
        new ShardsByElement<>(Roster::departing, Roster.DEPARTING_ORDER);
    ShardsByElement<String> caches =
        new ShardsByElement<>(roster -> roster.target().caches(), String::compareTo);
    ShardsByElement<String> durable = new ShardsByElement<>(Roster::durable, String::compareTo);
    ShardsByElement<Roster.Reader> delayedReaders =
        new ShardsByElement<>(Roster::listDelayedReaders, Roster.READER_ORDER);
    for (Roster after : changes.updated()) {
      Roster before = older.get(after.shardId());
      int editCount =
          readers.addChanges(before, after)
              + departing.addChanges(before, after)
              + caches.addChanges(before, after)
              + durable.addChanges(before, after)
              + delayedReaders.addChanges(before, after);
      Roster withoutLists = omitLists(after, after.version());
      if (before == null
          || editCount == 0
          || !withoutLists.equals(omitLists(before, before.version() + 1))) {
        updated.add(withoutLists);
      }
    }
    Map<List<Integer>, MemberChange> changesByShardIds = new LinkedHashMap<>();
    readers.groupByShards(changesByShardIds, MemberChange::readers);
    departing.groupByShards(changesByShardIds, MemberChange::departing);
    caches.groupByShards(changesByShardIds, MemberChange::caches);
    durable.groupByShards(changesByShardIds, MemberChange::durable);
    delayedReaders.groupByShards(changesByShardIds, MemberChange::delayedReaders);
    return new RosterDelta(updated, changes.removed(), List.copyOf(changesByShardIds.values()));
  }

  PSortedMap<Integer, Roster> applyTo(PSortedMap<Integer, Roster> older) {
    PSortedMap<Integer, Roster> result = older.minusAll(removed);
    Map<Integer, Roster> updatedById = new TreeMap<>();
    Map<Integer, List<MemberChange>> changesByShardId = new TreeMap<>();
    for (Roster roster : updated) {
      updatedById.put(roster.shardId(), roster);
      changesByShardId.put(roster.shardId(), new ArrayList<>());
    }
    for (MemberChange change : memberChanges) {
      change.shardIds.forEach(
          id -> changesByShardId.computeIfAbsent(id, key -> new ArrayList<>()).add(change));
    }
    for (Map.Entry<Integer, List<MemberChange>> entry : changesByShardId.entrySet()) {
      Roster replacement = updatedById.get(entry.getKey());
      Roster base = Objects.requireNonNullElse(older.get(entry.getKey()), replacement);
      List<MemberChange> changes = entry.getValue();
      result =
          result.plus(
              entry.getKey(),
              Objects.requireNonNullElse(replacement, base)
                  .withMembers(
                      replacement == null ? base.version() + 1 : replacement.version(),
                      joinEdits(changes, MemberChange::readers).applyTo(base.readers()),
                      joinEdits(changes, MemberChange::departing).applyTo(base.departing()),
                      joinEdits(changes, MemberChange::caches).applyTo(base.target().caches()),
                      joinEdits(changes, MemberChange::durable).applyTo(base.durable()),
                      joinEdits(changes, MemberChange::delayedReaders)
                          .applyTo(base.listDelayedReaders())));
    }
    return result;
  }

  private static Roster omitLists(Roster roster, long version) {
    return roster.withMembers(version, List.of(), List.of(), List.of(), List.of(), List.of());
  }

  private static <T> Edit<T> joinEdits(
      List<MemberChange> changes, Function<MemberChange, Edit<T>> getEdit) {
    Edit<T> joined = Edit.createEmpty();
    for (MemberChange change : changes) {
      joined.added.addAll(getEdit.apply(change).added);
      joined.removed.addAll(getEdit.apply(change).removed);
    }
    return joined;
  }

  /** For one of the five lists, the shards that gain or lose each element. */
  private static final class ShardsByElement<T> {
    private final Function<Roster, List<T>> getList;
    private final Comparator<T> order;
    private final Map<T, List<Integer>> added = new LinkedHashMap<>();
    private final Map<T, List<Integer>> removed = new LinkedHashMap<>();

    ShardsByElement(Function<Roster, List<T>> getList, Comparator<T> order) {
      this.getList = getList;
      this.order = order;
    }

    /** Returns the number of elements that differ. */
    int addChanges(@Nullable Roster before, Roster after) {
      Edit<T> edit =
          Edit.between(
              before == null ? List.of() : getList.apply(before), getList.apply(after), order);
      BiConsumer<Map<T, List<Integer>>, T> addShard =
          (index, element) ->
              index.computeIfAbsent(element, key -> new ArrayList<>()).add(after.shardId());
      edit.added.forEach(element -> addShard.accept(added, element));
      edit.removed.forEach(element -> addShard.accept(removed, element));
      return edit.added.size() + edit.removed.size();
    }

    void groupByShards(
        Map<List<Integer>, MemberChange> changes, Function<MemberChange, Edit<T>> getEdit) {
      Function<List<Integer>, Edit<T>> getEditOfShards =
          shardIds ->
              getEdit.apply(
                  changes.computeIfAbsent(
                      shardIds,
                      key ->
                          new MemberChange(
                              key,
                              Edit.createEmpty(),
                              Edit.createEmpty(),
                              Edit.createEmpty(),
                              Edit.createEmpty(),
                              Edit.createEmpty())));
      added.forEach((element, shardIds) -> getEditOfShards.apply(shardIds).added.add(element));
      removed.forEach((element, shardIds) -> getEditOfShards.apply(shardIds).removed.add(element));
    }
  }
}
