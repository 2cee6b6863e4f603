package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which archived data version a rollback restores in each source generation. */
final class RollbackTargets {
  private RollbackTargets() {}

  /**
   * Returns the archived version to restore for each source id, {@code source} first. A generation
   * that {@code source} feeds follows it, unless it has had a load or rollback of its own since.
   *
   * @param to the requested version, or null for the one that the served version replaced
   */
  static Map<Integer, DataVersion> select(
      CatalogEditor editor, SourceGeneration source, @Nullable Integer to) {
    DataHistory history = editor.getDataHistory(source.definition().name());
    String name = editor.getSourceName(source.id());
    int servedNumber = source.getServedVersion().number();
    if (to == null && servedNumber == 0) {
      throw new GenlockException(
          ErrorCode.CONFLICT, name + " serves data version 0, so there is no replace load to undo");
    }
    int number = to != null ? to : history.getVersion(source.id(), servedNumber).replacedNumber();
    if (number == servedNumber) {
      throw new GenlockException(
          ErrorCode.CONFLICT, "%s already serves data version %d".formatted(name, number));
    }
    Map<Integer, DataVersion> targets = new LinkedHashMap<>();
    addGroupings(editor, source, number, targets);
    for (int fedId : source.projectionIds()) {
      SourceGeneration fed = editor.getSource(fedId);
      int fedNumber = fed.getServedVersion().number();
      int fedTarget = selectFedNumber(history, source, fed, number);
      if (fedTarget != fedNumber) {
        addGroupings(editor, fed, fedTarget, targets);
      }
    }
    if (!listAncestry(history, source, number).contains(servedNumber)) {
      checkNoSuccessorStays(editor, source);
    }
    return targets;
  }

  private static void addGroupings(
      CatalogEditor editor,
      SourceGeneration source,
      int number,
      Map<Integer, DataVersion> targets) {
    for (int id : source.listGroupingIds()) {
      targets.put(id, getRestorableVersion(editor, editor.getSource(id), number));
    }
  }

  /**
   * Refuses to undo a load in {@code source} alone if a rollback of a newer generation undoes it in
   * both. The caller may lack the role for that generation, so it is not changed implicitly.
   */
  private static void checkNoSuccessorStays(CatalogEditor editor, SourceGeneration source) {
    int number = source.getServedVersion().number();
    for (SourceGeneration successor : editor.getSuccessors(source).reversed()) {
      if (number != 0
          && successor.getServedVersion().number() == number
          && canRollBack(editor, successor)) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "%1$s serves data version %2$d too; run 'genlock source rollback %1$s', which also undoes that load in %3$s"
                .formatted(
                    editor.getSourceName(successor.id()),
                    number,
                    editor.getSourceName(source.id())));
      }
    }
  }

  private static boolean canRollBack(CatalogEditor editor, SourceGeneration source) {
    try {
      select(editor, source, null);
      return true;
    } catch (GenlockException _) {
      return false;
    }
  }

  /** Returns the version that {@code fed} serves once {@code source} serves {@code number}. */
  private static int selectFedNumber(
      DataHistory history, SourceGeneration source, SourceGeneration fed, int number) {
    int servedNumber = source.getServedVersion().number();
    int fedNumber = fed.getServedVersion().number();
    List<Integer> servedAncestry = listAncestry(history, source, servedNumber);
    if (servedAncestry.contains(number)) {
      List<Integer> undoneNumbers = servedAncestry.subList(0, servedAncestry.indexOf(number));
      return fedNumber == servedNumber
          ? undoLoads(history, fed, fedNumber, undoneNumbers)
          : fedNumber;
    }
    // An earlier rollback left the target. The fed generation follows if it is where that put it.
    List<Integer> redoneNumbers = listAncestry(history, source, number);
    redoneNumbers.removeAll(servedAncestry);
    return fedNumber == servedNumber || fedNumber == undoLoads(history, fed, number, redoneNumbers)
        ? number
        : fedNumber;
  }

  /** Returns {@code number}, the version that its load replaced, and so on down to version 0. */
  private static List<Integer> listAncestry(
      DataHistory history, SourceGeneration source, int number) {
    List<Integer> numbers = new ArrayList<>(List.of(number));
    while (numbers.getLast() != 0) {
      numbers.add(history.getVersion(source.id(), numbers.getLast()).replacedNumber());
    }
    return numbers;
  }

  /** Returns the first version in the ancestry of {@code number} that is not in {@code undone}. */
  private static int undoLoads(
      DataHistory history, SourceGeneration fed, int number, List<Integer> undone) {
    List<Integer> numbers = listAncestry(history, fed, number);
    numbers.removeAll(undone);
    return numbers.getFirst();
  }

  private static DataVersion getRestorableVersion(
      CatalogEditor editor, SourceGeneration source, int number) {
    String name = editor.getSourceName(source.id());
    List<DataVersion> archived = DataVersionManager.listArchivedVersions(source);
    DataVersion target =
        archived.stream()
            .filter(version -> version.number() == number)
            .findFirst()
            .orElseThrow(
                () ->
                    new GenlockException(
                        ErrorCode.NOT_FOUND,
                        "data version %d of %s has expired or never existed; the archived versions are [%s]"
                            .formatted(
                                number,
                                name,
                                Messages.formatList(
                                    archived.reversed().stream()
                                        .map(DataVersion::number)
                                        .toList()))));
    boolean needsLoad = source.definition().initialLoad() != InitialLoad.NONE;
    if (needsLoad && !DataVersionManager.getArchive(editor, source, target).baseline().complete()) {
      throw new GenlockException(
          ErrorCode.GENERATION_NOT_READY,
          ("data version %d of %s never had its initial load, so its rows would be served as missing;"
                  + " load a good snapshot, or roll back an older generation by itself")
              .formatted(number, name));
    }
    return target;
  }

  /** Names the other generations that go on serving a version which a rollback leaves. */
  static List<String> listWarnings(CatalogEditor editor, DataChange change) {
    DataChange.Part first = change.parts().getFirst();
    int leftNumber = first.summary().replacedVersion();
    if (change.load() != null || leftNumber == 0) {
      return List.of();
    }
    return editor.getSuccessors(editor.getSource(first.sourceId())).stream()
        .filter(successor -> successor.getServedVersion().number() == leftNumber)
        .map(
            successor ->
                "%s still serves data version %d; if that is wrong, load a good snapshot into it"
                    .formatted(editor.getSourceName(successor.id()), leftNumber))
        .toList();
  }
}
