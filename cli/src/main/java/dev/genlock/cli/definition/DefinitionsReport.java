package dev.genlock.cli.definition;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats what definition files resolve to. */
final class DefinitionsReport {
  private DefinitionsReport() {}

  static String format(DefinitionsReply reply, boolean applied) {
    StringBuilder text = new StringBuilder();
    int newCount = 0;
    for (DefinitionsReply.Source source : reply.sources()) {
      appendHeading(
          text, "source", source.name(), source.generation(), source.created(), source.changes());
      text.append('\n');
      appendChanges(text, source.changes());
      if (source.created()) {
        newCount++;
        appendNames(text, "writers that must move to it", source.affectedWriters());
      }
      for (DefinitionsReply.DependentView view : source.dependentViews()) {
        text.append(
            "    dependent view %s@%d%s reads %s%s\n"
                .formatted(
                    view.name(),
                    view.generation(),
                    view.owner() == null ? "" : " (owner " + view.owner() + ")",
                    view.source(),
                    view.fed() ? ", and stays current" : ", and lags once the producer moves"));
      }
    }
    for (DefinitionsReply.View view : reply.views()) {
      appendHeading(text, "view", view.name(), view.generation(), view.created(), view.changes());
      text.append(applied || !view.created() ? ", " + view.state() + "\n" : "\n");
      appendChanges(text, view.changes());
      if (view.created()) {
        newCount++;
        appendNames(text, "deployments on other generations", view.affectedDeployments());
        appendCost(text, view.aggregateCost());
      }
      if (view.neededLoad() != null) {
        text.append("    needs: genlock load ").append(view.neededLoad()).append(" FILE...\n");
      }
    }
    if (newCount == 0) {
      return text + "No new generations.";
    }
    return text
        + "%s %s. Estimated memory: %s of %s free."
            .formatted(
                applied ? "Registered" : "Would register",
                Output.formatCount(newCount, "new generation"),
                ByteSizes.format(reply.requiredBytes()),
                ByteSizes.format(reply.availableBytes()));
  }

  /** Warns of each definition whose name had another owner. */
  static void printOwnerWarnings(DefinitionsReply reply, boolean applied, Output output) {
    reply
        .sources()
        .forEach(
            source ->
                printOwnerWarning("source " + source.name(), source.changes(), applied, output));
    reply
        .views()
        .forEach(view -> printOwnerWarning("view " + view.name(), view.changes(), applied, output));
  }

  private static void printOwnerWarning(
      String subject, List<DefinitionChange> changes, boolean applied, Output output) {
    for (DefinitionChange change : changes) {
      if (change.field().equals("owner") && change.before() != null) {
        output.printMessage(
            "warning: the owner of %s %s from %s to %s. If this is another team's name, %s."
                .formatted(
                    subject,
                    applied ? "changed" : "would change",
                    change.before(),
                    Objects.toString(change.after(), "(absent)"),
                    applied
                        ? "have that team apply its file again, and choose another"
                        : "choose another"));
      }
    }
  }

  private static void appendHeading(
      StringBuilder text,
      String kind,
      String name,
      int generation,
      boolean created,
      List<DefinitionChange> changes) {
    String existingFormat = changes.isEmpty() ? "= %s: unchanged" : "~ %s: updated";
    text.append(
        (created ? "+ %s: new" : existingFormat).formatted(kind + " " + name + "@" + generation));
  }

  private static void appendChanges(StringBuilder text, List<DefinitionChange> changes) {
    for (DefinitionChange change : changes) {
      text.append(
          "    %s: %s -> %s\n"
              .formatted(
                  change.field(),
                  Objects.toString(change.before(), "(absent)"),
                  Objects.toString(change.after(), "(absent)")));
    }
  }

  private static void appendCost(
      StringBuilder text, DefinitionsReply.@Nullable AggregateCost cost) {
    if (cost != null) {
      text.append(
          "    each replica: up to %d bytes per event; for a key with many events, %s of heap and %s microseconds of CPU per event\n"
              .formatted(
                  cost.eventBytes(), ByteSizes.format(cost.summaryBytes()), cost.microsPerEvent()));
    }
  }

  private static void appendNames(StringBuilder text, String label, List<String> names) {
    if (!names.isEmpty()) {
      text.append("    ").append(label).append(": ").append(String.join(", ", names)).append('\n');
    }
  }
}
