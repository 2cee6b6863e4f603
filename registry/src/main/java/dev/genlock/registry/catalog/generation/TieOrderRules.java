package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the tie values of a generation's rows comparable. Generations that feed each other share
 * one {@code tie_order}. Once records are saved, it may only leave {@code offset}, whose tie value
 * precedes all others.
 */
public final class TieOrderRules {
  private TieOrderRules() {}

  /**
   * Gives the other generations the tie order of {@code applied}, which is not saved yet. A file
   * defines only one generation, so those that it does not feed also follow to {@code timestamp}.
   */
  static void spreadTieOrder(CatalogEditor editor, SourceGeneration applied) {
    TieOrder order = applied.definition().resolveTieOrder();
    Set<Integer> linkedIds = findLinkedIds(editor, applied);
    for (SourceGeneration other : editor.getGenerations(applied)) {
      TieOrder otherOrder = other.definition().resolveTieOrder();
      boolean isLinked = linkedIds.contains(other.id());
      if (isLinked
          && otherOrder != order
          && otherOrder != TieOrder.OFFSET
          && mayHaveRecords(editor, other)) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            ("tie_order of source %1$s cannot become %2$s, because its Kafka records were saved under %3$s;"
                    + " keep the line \"tie_order: %3$s\", or give the source a new revision, whose generation starts empty")
                .formatted(editor.getWholeSourceName(other.id()), order, otherOrder));
      }
      boolean follows =
          isLinked
              || (otherOrder == TieOrder.OFFSET
                  && order != TieOrder.CREATED_TIME
                  && applied.definition().tieOrder() != null);
      if (follows && other.id() != applied.id()) {
        copyTieOrder(editor, applied, other);
      }
    }
  }

  /** Repairs the state of release 0.4.0, which changed the order of one generation only. */
  public static void alignLinkedGenerations(CatalogEditor editor) {
    for (SourceGeneration source : List.copyOf(editor.image.sources.getAll().values()).reversed()) {
      if (source.definition().resolveTieOrder() != TieOrder.OFFSET) {
        Set<Integer> linkedIds = findLinkedIds(editor, source);
        for (SourceGeneration other : editor.getGenerations(source)) {
          if (linkedIds.contains(other.id())
              && other.definition().resolveTieOrder() == TieOrder.OFFSET) {
            copyTieOrder(editor, source, other);
          }
        }
      }
    }
  }

  private static void copyTieOrder(
      CatalogEditor editor, SourceGeneration from, SourceGeneration to) {
    TieOrder order = from.definition().tieOrder();
    if (to.definition().tieOrder() != order) {
      DefinitionManager.saveSource(editor, to.withDefinition(to.definition().withTieOrder(order)));
    }
  }

  /** Returns the ids of the generations that share writes with {@code source}, transitively. */
  private static Set<Integer> findLinkedIds(CatalogEditor editor, SourceGeneration source) {
    Set<Integer> ids = new HashSet<>(source.projectionIds());
    ids.add(source.id());
    boolean hasGrown = true;
    while (hasGrown) {
      hasGrown = false;
      for (SourceGeneration other : editor.getGenerations(source)) {
        if (ids.contains(other.id()) || other.projectionIds().stream().anyMatch(ids::contains)) {
          hasGrown |= ids.add(other.id());
          hasGrown |= ids.addAll(other.projectionIds());
        }
      }
    }
    return ids;
  }

  /** An ingest node that stopped at its first record has named its partitions, but saved no row. */
  private static boolean mayHaveRecords(CatalogEditor editor, SourceGeneration source) {
    Collection<WriterState> writers = editor.getWriters(source.getFirstGroupingId());
    return !WriterManager.getPartitions(editor, source.id()).names().isEmpty()
        && (writers.isEmpty()
            || writers.stream()
                .anyMatch(
                    writer ->
                        writer.decodeResumeState() != null
                            && writer.getPositions().values().stream().anyMatch(next -> next > 0)));
  }
}
