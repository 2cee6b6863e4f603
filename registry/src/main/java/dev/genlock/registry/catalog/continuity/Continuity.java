package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Judges one source generation at one time.
 *
 * @param feeders the newer generations whose writes also feed this one
 * @param hasRelease1Rules true to judge as release 0.1.0 did
 */
public record Continuity(
    SourceGeneration source,
    SourceProgress progress,
    List<SourceProgress> feeders,
    long nowMicros,
    boolean hasRelease1Rules) {

  /** Returns each reason why the source is lagging. One that was never written is not. */
  public List<String> describeLags() {
    List<String> lags = new ArrayList<>();
    long lastProgressMicros = progress.getLastProgressMicros();
    if (lastProgressMicros != NONE && isLate(lastProgressMicros)) {
      lags.add(
          "source %s is lagging: its last progress was at %s, more than max_lag %s ago"
              .formatted(getName(), Timestamps.format(lastProgressMicros), formatMaxLag()));
    } else {
      describeLateWriters(lags);
    }
    Successor successor = progress.successor();
    if (successor != null && !successor.resumed()) {
      lags.add(
          "source %s is lagging: the newer generation %d holds rows dated %s, but %s"
              .formatted(
                  getName(),
                  successor.number(),
                  Timestamps.format(successor.newestEventMicros()),
                  progress.newestEventMicros() == NONE
                      ? "it has no rows"
                      : "it has not received them"));
    }
    return lags;
  }

  /** Describes the newest gap, or returns null if it is older than {@code maxStaleness}. */
  public @Nullable String describeGap(@Nullable Duration maxStaleness) {
    List<Gap> gaps = progress.getGaps();
    if (gaps.isEmpty()) {
      return null;
    }
    Gap gap = gaps.getLast();
    if (maxStaleness != null
        && nowMicros - gap.endMicros() > TimeUnit.MICROSECONDS.convert(maxStaleness)) {
      return null;
    }
    return "source %s has a gap from %s to %s (%s); load a later snapshot with --mode replace"
        .formatted(
            getName(),
            Timestamps.format(gap.startMicros()),
            Timestamps.format(gap.endMicros()),
            gap.reason());
  }

  /** Each open session must keep up, unless a wider generation has taken over since it stopped. */
  private void describeLateWriters(List<String> lags) {
    List<SourceProgress> newestFirst = new ArrayList<>(feeders.reversed());
    newestFirst.add(progress);
    long takenOverMicros = NONE;
    for (int index = 0; index < newestFirst.size(); index++) {
      SourceProgress generation = newestFirst.get(index);
      for (WriterState writer : generation.writers().values()) {
        long startMicros = writer.getLagStartMicros(progress.fullLoadMicros());
        if (writer.open()
            && isLate(startMicros)
            && takenOverMicros <= startMicros
            && !isRedundant(writer, newestFirst.subList(index + 1, newestFirst.size()))) {
          lags.add(
              ("source %s is lagging: its open writer session %s%s has proved no progress since %s,"
                      + " more than max_lag %s ago")
                  .formatted(
                      getName(),
                      writer.name(),
                      index < feeders.size() ? " on a newer generation, which feeds it," : "",
                      Timestamps.format(startMicros),
                      formatMaxLag()));
        }
      }
      takenOverMicros = Math.max(takenOverMicros, generation.streamMicros());
    }
  }

  private boolean isRedundant(WriterState feeder, List<SourceProgress> olderGenerations) {
    return !hasRelease1Rules
        && olderGenerations.stream()
            .anyMatch(
                older ->
                    new Handover(older.writers().values(), feeder)
                        .isFeederRedundant(
                            writer ->
                                !isLate(writer.getLagStartMicros(progress.fullLoadMicros()))));
  }

  private boolean isLate(long progressMicros) {
    return nowMicros - progressMicros > source.getMaxLagMicros();
  }

  private String formatMaxLag() {
    return Durations.format(source.definition().maxLag());
  }

  private GenerationName getName() {
    return new GenerationName(source.definition().name(), source.number());
  }
}
