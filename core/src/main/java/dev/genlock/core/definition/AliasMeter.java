package dev.genlock.core.definition;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Measures the text that the aliases of one YAML file repeat, including the aliases within it. */
final class AliasMeter {
  private record Start(Optional<Anchor> anchor, long expandedIndex) {}

  private final LongConsumer countAliasedText;
  private final Map<Anchor, Long> lengthsByAnchor = new HashMap<>();
  private final Deque<Start> openCollections = new ArrayDeque<>();
  private long aliasedLength;

  AliasMeter(LongConsumer countAliasedText) {
    this.countAliasedText = countAliasedText;
  }

  void addEvent(Event event) {
    if (event instanceof AliasEvent alias) {
      // The composer refuses an unknown anchor, and the schema a recursive one.
      long length = lengthsByAnchor.getOrDefault(alias.getAlias(), 0L);
      countAliasedText.accept(length);
      aliasedLength += length;
    } else if (event instanceof CollectionStartEvent collection) {
      openCollections.push(createStart(collection));
    } else if (event instanceof CollectionEndEvent) {
      recordLength(openCollections.pop(), event);
    } else if (event instanceof ScalarEvent scalar) {
      recordLength(createStart(scalar), event);
    }
  }

  private Start createStart(NodeEvent event) {
    return new Start(
        event.getAnchor(), event.getStartMark().orElseThrow().getIndex() + aliasedLength);
  }

  private void recordLength(Start start, Event end) {
    long endIndex = end.getEndMark().orElseThrow().getIndex() + aliasedLength;
    start
        .anchor()
        .ifPresent(anchor -> lengthsByAnchor.put(anchor, endIndex - start.expandedIndex()));
  }
}
