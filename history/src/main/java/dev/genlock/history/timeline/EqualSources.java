package dev.genlock.history.timeline;

import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recorded generations that have one definition. There are several if it was retired or changed
 * and then applied again, and a manifest from another cluster may have another number for it.
 */
public final class EqualSources {
  /** The generation with the manifest's number first, and then the newest. */
  private final List<Source> sources;

  public EqualSources(List<Source> recorded, SourceDefinition definition, int number) {
    String fingerprint = Fingerprints.compute(definition);
    sources =
        recorded.stream()
            .filter(
                source ->
                    source.definition().name().equals(definition.name())
                        && Fingerprints.compute(source.definition()).equals(fingerprint))
            .sorted(
                Comparator.comparing((Source source) -> source.number() == number)
                    .thenComparingInt(Source::number)
                    .reversed())
            .toList();
  }

  /**
   * Returns a generation that was readable at {@code timeMicros} if one was, or else any. Returns
   * null only if the {@link HistoryIndex} has none.
   */
  public @Nullable Source findSource(long timeMicros) {
    for (Source source : sources) {
      if (source.wasReadable(timeMicros)) {
        return source;
      }
    }
    return sources.isEmpty() ? null : sources.getFirst();
  }
}
