package dev.genlock.core.definition;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.record.Copyable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema of one source generation. {@code initialLoad}, {@code maxLag}, {@code retention},
 * {@code inputs}, {@code tieOrder}, descriptions and {@code owner} are outside its fingerprint.
 *
 * @param entities the key's parts in order; empty for a source with one global row
 * @param timestampField the field of a written row that holds its event time
 * @param revision the producer's logic, which every write must state; null if undeclared
 * @param maxLag the longest normal interval between writes; null for never
 * @param retention the age, from event time, above which rows are removed; null keeps all
 * @param inputs the topics, jobs or {@link #PUSH_INPUT} that must deliver; null if undeclared
 * @param tieOrder null if undeclared; see {@link #resolveTieOrder}
 * @param events null unless this is a grouping of an event source
 */
@Copyable
public record SourceDefinition(
    String name,
    List<EntityDefinition> entities,
    String timestampField,
    @Nullable String revision,
    List<ColumnDefinition> columns,
    InitialLoad initialLoad,
    @Nullable Duration maxLag,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration retention,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> inputs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TieOrder tieOrder,
    @Nullable String description,
    @Nullable String owner,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventDefinition events)
    implements SourceDefinitionBuilder.With {
  public static final int MAX_ENTITY_COUNT = 8;
  public static final int MAX_INPUT_COUNT = 4096;

  /** The input that consists of the pushes and the merge loads. */
  public static final String PUSH_INPUT = "push";

  public SourceDefinition {
    if (events == null || events.groupingIndex() == 0) {
      Names.checkName("source name", name);
    } else {
      Names.checkGroupingName("grouping name", name);
    }
    entities = List.copyOf(entities);
    columns = List.copyOf(columns);
    Objects.requireNonNull(initialLoad, "initialLoad");
    Names.checkFieldName("timestamp_field", timestampField);
    Names.checkText("revision", revision);
    Names.checkText("description", description);
    Names.checkText("owner", owner);
    Durations.checkRange("max_lag", maxLag);
    Durations.checkRange("retention", retention);
    if (inputs != null) {
      inputs.forEach(Names::checkInputName);
      inputs = inputs.stream().distinct().sorted().toList();
      if (inputs.size() > MAX_INPUT_COUNT) {
        throw GenlockException.limitExceeded(
            "source %s has %d inputs; the limit is %d"
                .formatted(name, inputs.size(), MAX_INPUT_COUNT));
      }
    }
    if (entities.size() > MAX_ENTITY_COUNT) {
      throw GenlockException.limitExceeded(
          "source %s has %d entities; the limit is %d"
              .formatted(name, entities.size(), MAX_ENTITY_COUNT));
    }
    if (columns.isEmpty()) {
      throw GenlockException.invalidArgument("source " + name + " has no columns");
    }
    List<String> fieldNames = new ArrayList<>();
    entities.forEach(entity -> fieldNames.add(entity.key()));
    fieldNames.add(timestampField);
    columns.forEach(column -> fieldNames.add(column.name()));
    Names.checkFields("source " + name + " (keys, timestamp_field and columns)", fieldNames);
    if (events != null) {
      events.checkIdColumn(name, columns);
    }
  }

  /** Creates a source that keeps one row for each key. */
  public SourceDefinition(
      String name,
      List<EntityDefinition> entities,
      String timestampField,
      @Nullable String revision,
      List<ColumnDefinition> columns,
      InitialLoad initialLoad,
      @Nullable Duration maxLag,
      @Nullable Duration retention,
      @Nullable List<String> inputs,
      @Nullable TieOrder tieOrder,
      @Nullable String description,
      @Nullable String owner) {
    this(
        name,
        entities,
        timestampField,
        revision,
        columns,
        initialLoad,
        maxLag,
        retention,
        inputs,
        tieOrder,
        description,
        owner,
        null);
  }

  /** Creates a source without a retention, declared inputs or a tie order. */
  public SourceDefinition(
      String name,
      List<EntityDefinition> entities,
      String timestampField,
      @Nullable String revision,
      List<ColumnDefinition> columns,
      InitialLoad initialLoad,
      @Nullable Duration maxLag,
      @Nullable String description,
      @Nullable String owner) {
    this(
        name,
        entities,
        timestampField,
        revision,
        columns,
        initialLoad,
        maxLag,
        null,
        null,
        null,
        description,
        owner);
  }

  /** Also sets the retention of the grouping in {@code events}. */
  @Override
  public SourceDefinition withRetention(@Nullable Duration newRetention) {
    return with()
        .retention(newRetention)
        .events(events == null ? null : events.withRetention(newRetention))
        .build();
  }

  public boolean isEventSource() {
    return events != null;
  }

  /** Returns {@code events} of an event source. */
  public EventDefinition requireEvents() {
    return Objects.requireNonNull(events, "events");
  }

  /** Returns the index of this grouping, or 0 if this is no event source. */
  public int getGroupingIndex() {
    return events == null ? 0 : events.groupingIndex();
  }

  /** Returns the number of groupings, or 1 if this is no event source. */
  public int countGroupings() {
    return events == null ? 1 : events.groupings().size();
  }

  /** Returns the definitions of all groupings of this event source, or else only this source. */
  public List<SourceDefinition> listGroupings() {
    return IntStream.range(0, countGroupings()).mapToObj(this::getGrouping).toList();
  }

  /** Returns the element of {@link #listGroupings} at {@code index}. */
  public SourceDefinition getGrouping(int index) {
    if (index == getGroupingIndex()) {
      return this;
    }
    EventDefinition other = requireEvents().withGroupingIndex(index);
    return with()
        .name(other.formatName(Names.removeGroupingSuffix(name)))
        .entities(other.getGrouping().entities())
        .columns(other.appendKeyColumns(listDeclaredColumns()))
        .retention(other.getGrouping().retention())
        .events(other)
        .build();
  }

  /** Returns the entities whose ids the rows hold: those of the key and of all other groupings. */
  public List<EntityDefinition> listStoredEntities() {
    return events == null
        ? entities
        : Stream.concat(entities.stream(), events.listOtherEntities().stream()).toList();
  }

  /** Returns {@code columns} without the key fields of other groupings. */
  public List<ColumnDefinition> listDeclaredColumns() {
    return events == null
        ? columns
        : columns.subList(0, columns.size() - events.listOtherEntities().size());
  }

  /** Returns {@code tieOrder}, or its default. */
  public TieOrder resolveTieOrder() {
    return Objects.requireNonNullElse(tieOrder, TieOrder.OFFSET);
  }

  /** Returns the event time before which rows have expired, or {@code Long.MIN_VALUE}. */
  public long computeRetentionFloorMicros(long nowMicros) {
    return retention == null
        ? Long.MIN_VALUE
        : nowMicros - TimeUnit.MICROSECONDS.convert(retention);
  }

  /**
   * Returns how often a shard looks for expired rows, which then take at most an eighth as much
   * memory as the others. The source must have a retention.
   */
  public long computeExpiryScanIntervalNanos() {
    long nanos = TimeUnit.NANOSECONDS.convert(Objects.requireNonNull(retention)) / 8;
    return Math.max(TimeUnit.SECONDS.toNanos(1), Math.min(nanos, TimeUnit.HOURS.toNanos(1)));
  }

  /** Returns the index of the column named {@code columnName}, or -1. */
  public int findColumnIndex(String columnName) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(columnName)) {
        return i;
      }
    }
    return -1;
  }

  /** Returns for each column the index of that name in {@code other}, or -1, in linear time. */
  public int[] findColumnIndexesIn(SourceDefinition other) {
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int i = 0; i < other.columns.size(); i++) {
      indexesByName.put(other.columns.get(i).name(), i);
    }
    return columns.stream()
        .mapToInt(column -> indexesByName.getOrDefault(column.name(), -1))
        .toArray();
  }

  /**
   * Returns whether a row of {@code wider} is also a row of this source once the added columns are
   * dropped. Nothing else in the fingerprint may differ, apart from the order of columns.
   */
  public boolean isExactProjectionOf(SourceDefinition wider) {
    if (!name.equals(wider.name)
        || !entities.equals(wider.entities)
        || !timestampField.equals(wider.timestampField)
        || !Objects.equals(revision, wider.revision)
        || isEventSource() != wider.isEventSource()
        || (events != null && !events.isPrefixOf(wider.requireEvents()))) {
      return false;
    }
    int[] widerIndexes = findColumnIndexesIn(wider);
    for (int i = 0; i < widerIndexes.length; i++) {
      ColumnDefinition column = columns.get(i);
      int index = widerIndexes[i];
      if (index < 0
          || wider.columns.get(index).type() != column.type()
          || !Objects.equals(wider.columns.get(index).length(), column.length())
          || !Objects.equals(wider.columns.get(index).unit(), column.unit())) {
        return false;
      }
    }
    return true;
  }
}
