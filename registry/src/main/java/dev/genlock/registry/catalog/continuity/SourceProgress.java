package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the writers of one source generation have proved.
 *
 * <p>Every proof adds an interval of cluster time to {@code covered}. Intervals at most {@code
 * max_lag} apart are joined, so the spaces that remain are gaps, and the time since the last
 * interval is the lag. A union does not depend on order, so pushes that the registry learns of late
 * give the same result as if it had known at once. Any writer extends that union, so each input of
 * a writer session also has its own lag and gaps, in {@code deliveries}.
 *
 * @param complete whether the initial load is sealed or not required
 * @param writtenCovered {@code covered} without the proofs of replace loads, which a rollback
 *     undoes
 * @param reportedGaps the gaps that {@code covered} does not show, such as skipped positions
 * @param snapshotMicros the time of the newest full snapshot, which ends every earlier gap
 * @param fullLoadMicros when the last current, full snapshot was sealed
 * @param streamMicros the last progress by a push or a checkpoint
 * @param newestEventMicros the newest event time that the shards have reported
 * @param observedProgressMicros the last progress when the shards last reported
 * @param provenEventTime the newest event time that came with progress; a load must exceed it
 * @param lastAsOf the newest stated snapshot time; a load that states one must exceed it
 * @param successor set while a newer generation holds rows that this one lacks; below cluster
 *     version 3 only
 * @param replacedMicros the event time up to which a replace load has decided the rows
 * @param historyMicros the event time up to which this generation's initial load may hold keys that
 *     the older generations never had
 * @param deliveries null below cluster version 3, whose rules then apply
 */
public record SourceProgress(
    boolean complete,
    List<Interval> covered,
    List<Interval> writtenCovered,
    List<Gap> reportedGaps,
    long snapshotMicros,
    long fullLoadMicros,
    long streamMicros,
    long newestEventMicros,
    long observedProgressMicros,
    @Nullable Arrival provenEventTime,
    @Nullable Arrival lastAsOf,
    @Nullable Successor successor,
    long replacedMicros,
    long historyMicros,
    SortedMap<String, WriterState> writers,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Deliveries deliveries) {

  /** The value of a time that does not exist yet. */
  public static final long NONE = Long.MIN_VALUE;

  /** The snapshots of release 0.1.0 have no {@code writtenCovered}. */
  public SourceProgress {
    writtenCovered = Objects.requireNonNullElse(writtenCovered, covered);
  }

  /** Data dated {@code dataMicros} was current at the cluster time {@code clusterMicros}. */
  public record Arrival(long dataMicros, long clusterMicros) {
    /** Returns when data dated {@code otherDataMicros} is current, given the same delay. */
    long estimateClusterMicros(long otherDataMicros) {
      return Math.max(otherDataMicros, clusterMicros + (otherDataMicros - dataMicros));
    }
  }

  public static SourceProgress create(long historyMicros, @Nullable Deliveries deliveries) {
    return new SourceProgress(
        false,
        List.of(),
        List.of(),
        List.of(),
        NONE,
        NONE,
        NONE,
        NONE,
        NONE,
        null,
        null,
        null,
        NONE,
        historyMicros,
        new TreeMap<>(),
        deliveries);
  }

  /** Returns the end of the last proof, or {@link #NONE} before the first write. */
  public long getLastProgressMicros() {
    return covered.isEmpty() ? NONE : covered.getLast().endMicros();
  }

  /** Returns the gaps that no full snapshot has ended, ordered by their ends. */
  public List<Gap> getGaps(long maxLagMicros) {
    return getGapsSince(maxLagMicros, Long.MIN_VALUE);
  }

  List<Gap> getGapsSince(long maxLagMicros, long minEndMicros) {
    List<Gap> gaps = new ArrayList<>(reportedGaps);
    for (int i = 1; i < covered.size(); i++) {
      gaps.add(
          new Gap(
              /* startMicros= */ covered.get(i - 1).endMicros(),
              /* endMicros= */ covered.get(i).startMicros(),
              "writes stopped for longer than max_lag and resumed without positions"));
    }
    listInputs()
        .forEach(input -> gaps.addAll(input.listGapsSince(this, maxLagMicros, minEndMicros)));
    gaps.removeIf(gap -> gap.endMicros() <= snapshotMicros);
    gaps.addAll(new StartGaps(this, maxLagMicros).listGaps());
    if (successor != null && successor.resumed()) {
      gaps.add(successor.toGap());
    }
    gaps.sort(Comparator.comparingLong(Gap::endMicros));
    return gaps;
  }

  /** Release 0.1.0 saved no such time, so the snapshot of the generation's load stands in. */
  public long computeHistoryMicros() {
    return historyMicros == 0 ? snapshotMicros : historyMicros;
  }

  /**
   * Returns whether the first rows, or the records before the initial load's seal, may be missing.
   */
  public boolean mayReceiveHistory() {
    long sealMicros = getComparisonState().initialLoadMicros();
    return !complete
        || covered.isEmpty()
        || writers.values().stream()
            .anyMatch(writer -> writer.open() && writer.checkpoint() == null)
        || listInputs().stream()
            .anyMatch(input -> !input.ended() && input.provenMicros() < sealMicros);
  }

  public ComparisonState getComparisonState() {
    return deliveries == null ? ComparisonState.EMPTY : deliveries.comparison();
  }

  /** Returns the partitions that {@code writer} has checkpointed and not left. */
  public List<String> listReadPartitions(WriterId writer) {
    return listInputs().stream()
        .filter(input -> !input.ended() && input.writers().contains(writer))
        .map(input -> input.id().partition())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the highest delivered position of each Kafka partition. */
  public SortedMap<String, Long> getKafkaPositions() {
    SortedMap<String, Long> positions = new TreeMap<>();
    for (InputState input : listInputs()) {
      if (input.id().findTopic() != null && input.positions() != null) {
        positions.put(input.id().partition(), input.positions().nextPosition());
      }
    }
    return positions;
  }

  /**
   * Returns the time after which the rows of loads and pushes may have been deleted at their
   * origin, or null if there are none. A later merge load or push does not drop keys, so it does
   * not count.
   */
  public @Nullable Instant findStoredDataTime() {
    if (deliveries == null) {
      return null;
    }
    long loadMicros = getLoadMicros();
    long micros = loadMicros != NONE ? loadMicros : deliveries.pushMicros();
    return micros == NONE ? null : Timestamps.toInstant(micros);
  }

  /** Returns the date of the replace load, or else of the oldest merge load, or {@link #NONE}. */
  long getLoadMicros() {
    return hasReplaceLoad()
        ? replacedMicros
        : Objects.requireNonNull(deliveries).oldestMergeMicros();
  }

  /**
   * Like {@link #getLoadMicros}, but ignores the merge loads that are older than the initial one.
   */
  long getExportMicros() {
    return hasReplaceLoad()
        ? replacedMicros
        : Math.max(getLoadMicros(), Objects.requireNonNull(deliveries).initialMergeMicros());
  }

  boolean hasReplaceLoad() {
    // The snapshots of release 0.1.0 have 0 for no replace load.
    return replacedMicros != NONE && replacedMicros != 0;
  }

  /**
   * Returns the time from which {@code writer} lags for lack of a first checkpoint, or {@link
   * #NONE}. Its inputs are unknown. It is presumed to repeat those that are read under its name,
   * or, on a newer generation, any inputs that are all still read.
   */
  long findUnstartedLagMicros(WriterState writer, boolean isFeeder) {
    List<InputState> inputs = listInputs();
    return !writer.open()
            || writer.checkpoint() != null
            || (isFeeder && !inputs.isEmpty() && inputs.stream().noneMatch(InputState::ended))
            || inputs.stream()
                .anyMatch(input -> !input.ended() && input.hasWriterNamed(writer.name()))
        ? NONE
        : Math.max(writer.openedMicros(), snapshotMicros);
  }

  List<InputState> listInputs() {
    return deliveries == null ? List.of() : deliveries.inputs();
  }

  /** Returns the time from which an input's lag is measured. A snapshot replaces older records. */
  long getLagStartMicros(InputState input) {
    return Math.max(input.provenMicros(), snapshotMicros);
  }

  /** Returns whether an input names a writer of this generation that has no session record. */
  public boolean hasInputWithoutSession(WriterId writer) {
    return !writers.containsKey(writer.name())
        && listInputs().stream().anyMatch(input -> input.writers().contains(writer));
  }
}
