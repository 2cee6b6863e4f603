package dev.genlock.registry.catalog.continuity;

import java.util.ArrayList;
import java.util.List;

/** Finds the writer sessions that make a source generation lag. */
public final class LateWriters {
  private LateWriters() {}

  /** Each open session must keep up, unless a wider generation has taken over since it stopped. */
  public static void describeLateWriters(Continuity continuity, List<String> lags) {
    List<SourceProgress> newestFirst = new ArrayList<>(continuity.feeders().reversed());
    newestFirst.add(continuity.progress());
    long takenOverMicros = SourceProgress.NONE;
    for (int index = 0; index < newestFirst.size(); index++) {
      SourceProgress generation = newestFirst.get(index);
      for (WriterState writer : generation.writers().values()) {
        long startMicros = writer.getLagStartMicros(continuity.progress().fullLoadMicros());
        if (writer.open()
            && continuity.isLate(startMicros)
            && takenOverMicros <= startMicros
            && !isRedundant(
                continuity, writer, newestFirst.subList(index + 1, newestFirst.size()))) {
          lags.add(
              continuity.describeLateWriter(
                  writer, index < continuity.feeders().size(), startMicros));
        }
      }
      takenOverMicros = Math.max(takenOverMicros, generation.streamMicros());
    }
  }

  private static boolean isRedundant(
      Continuity continuity, WriterState feeder, List<SourceProgress> olderGenerations) {
    long fullLoadMicros = continuity.progress().fullLoadMicros();
    return !continuity.hasRelease1Rules()
        && olderGenerations.stream()
            .anyMatch(
                older ->
                    new Handover(older.writers().values(), feeder)
                        .isFeederRedundant(
                            writer ->
                                !continuity.isLate(writer.getLagStartMicros(fullLoadMicros))));
  }
}
