package dev.genlock.training.join;

import dev.genlock.aggregate.Aggregate;
import dev.genlock.aggregate.AggregateResult;
import dev.genlock.aggregate.Event;
import dev.genlock.aggregate.EventHistory;
import dev.genlock.aggregate.EventInputs;
import dev.genlock.aggregate.ResultWriter;
import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.aggregate.VisibilitySweep;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowWriter;
import dev.genlock.transform.TransformEvaluator;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of one aggregate view for the entity rows, with the accumulators of serving.
 */
final class AggregateJoin {
  private final ViewAggregator view;
  private final BitSet features;
  private final int[] featureIndexes;
  private final List<Aggregate> aggregates;

  /** Selects {@code features}. The others are null in its rows. */
  AggregateJoin(ViewDefinition definition, BitSet features) {
    view = ViewAggregator.compile(definition);
    this.features = features;
    featureIndexes = features.stream().toArray();
    aggregates = features.stream().mapToObj(view::getAggregate).toList();
  }

  /**
   * Returns an age that no included event of any of {@code joins} reaches, or {@code
   * Long.MAX_VALUE}.
   */
  static long computeLookbackMicros(Collection<AggregateJoin> joins) {
    return joins.stream().mapToLong(AggregateJoin::getLookbackMicros).max().orElse(0);
  }

  long getLookbackMicros() {
    long lookbackMicros = 0;
    for (Aggregate aggregate : aggregates) {
      Duration age = aggregate.window().getMaxAge();
      lookbackMicros =
          Math.max(
              lookbackMicros, age == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(age));
    }
    return lookbackMicros;
  }

  /**
   * Returns the row of each lookup from {@code firstLookup} on. As in a store's reply, its event
   * time is the watermark.
   *
   * @param historyStarts the history is complete from the last of these that a lookup has reached
   * @param getTimeMicros returns the time of a lookup
   */
  List<byte @Nullable []> computeRows(
      EventIndex index,
      NavigableSet<Long> historyStarts,
      int firstLookup,
      int rowCount,
      IntToLongFunction getTimeMicros) {
    byte[] @Nullable [] rows = new byte[rowCount][];
    Queue<Sweeper> idleSweepers = new ConcurrentLinkedQueue<>();
    List.copyOf(index.getKeys()).parallelStream()
        .forEach(
            key -> {
              List<Integer> lookups =
                  key.lookups.stream()
                      .filter(lookup -> lookup >= firstLookup && lookup - firstLookup < rowCount)
                      .sorted(Comparator.comparingLong(getTimeMicros::applyAsLong))
                      .toList();
              Sweeper idle = idleSweepers.poll();
              Sweeper sweeper = idle == null ? createSweeper() : idle;
              if (!lookups.isEmpty()) {
                sweeper.startKey(key.versions, lookups.size());
              }
              for (int lookup : lookups) {
                long timeMicros = getTimeMicros.applyAsLong(lookup);
                rows[lookup - firstLookup] =
                    sweeper.computeRow(
                        timeMicros,
                        Objects.requireNonNullElse(historyStarts.floor(timeMicros), Long.MAX_VALUE),
                        index.getWatermarkMicros(timeMicros));
              }
              idleSweepers.add(sweeper);
            });
    return Arrays.asList(rows);
  }

  Sweeper createSweeper() {
    return new Sweeper();
  }

  /** Computes the rows of one key at a time. Not thread-safe. */
  final class Sweeper implements EventHistory {

    private final VisibilitySweep sweep = new VisibilitySweep(aggregates);
    private final TransformEvaluator evaluator = view.getInputTransform().createEvaluator();
    private final EventInputs inputs = EventInputs.createForInputRows(view);
    private final RowWriter writer = new RowWriter(view.getOutputLayout());
    private final ResultWriter results = new ResultWriter(writer);
    private final AggregateResult result = new AggregateResult();
    private List<EventIndex.Version> versions = List.of();
    private byte[][] inputRows = {};

    void startKey(List<EventIndex.Version> keyVersions, int lookupCount) {
      versions = keyVersions;
      versions.sort(EventIndex.Version.ORDER);
      inputRows = new byte[versions.size()][];
      for (int index = 0; index < inputRows.length; index++) {
        byte[] row = versions.get(index).row();
        int length = evaluator.apply(row, 0, row.length);
        inputRows[index] = Arrays.copyOf(evaluator.getOutput(), length);
      }
      sweep.startKey(this, lookupCount);
    }

    byte[] computeRow(long timeMicros, long completeSinceMicros, long watermarkMicros) {
      sweep.advanceTo(timeMicros);
      writer.begin(watermarkMicros, 0);
      int aggregateIndex = 0;
      for (int column = 0; column < writer.getLayout().getColumnCount(); column++) {
        if (!features.get(column)) {
          writer.setNull(column);
          continue;
        }
        Aggregate aggregate = aggregates.get(aggregateIndex);
        if (aggregate.window().getStartMicros(timeMicros) < completeSinceMicros) {
          writer.setMissing(column, FeatureStatus.INCOMPLETE);
        } else {
          sweep.read(aggregateIndex, result);
          results.writeResult(column, aggregate, result);
        }
        aggregateIndex++;
      }
      int length = writer.finish();
      return Arrays.copyOf(writer.getBuffer(), length);
    }

    @Override
    public int getVersionCount() {
      return versions.size();
    }

    @Override
    public long getVisibleMicros(int versionIndex) {
      return versions.get(versionIndex).visibleMicros();
    }

    @Override
    public boolean isRetraction(int versionIndex) {
      return RowHeader.isTombstone(versions.get(versionIndex).row(), 0);
    }

    @Override
    public void readEvent(int versionIndex, int aggregateIndex, Event event) {
      EventIndex.Version version = versions.get(versionIndex);
      byte[] textId = version.textId();
      if (textId == null) {
        event.setIdentity(version.getEventMicros(), version.numericId());
      } else {
        event.setIdentity(version.getEventMicros(), textId, 0, textId.length);
      }
      if (!isRetraction(versionIndex)) {
        inputs.setInputRow(inputRows[versionIndex], 0);
        inputs.fillInput(featureIndexes[aggregateIndex], event);
      }
    }
  }
}
