package dev.genlock.cli.definition;

import dev.genlock.cli.command.ByteSizes;
import dev.genlock.cli.command.Output;
import dev.genlock.core.definition.DefinitionChange;
import dev.genlock.protocol.admin.DefinitionsReply;
import java.util.List;
import java.util.Objects;

/** Formats what definition files resolve to. */
final class DefinitionsReport {
  private DefinitionsReport() {}

  static String format(DefinitionsReply reply, boolean applied) {
    StringBuilder text = new StringBuilder();
    int newCount = 0;
    for (DefinitionsReply.Source source : reply.sources()) {
      appendHeading(text, "source", source.name(), source.generation(), source.created());
      text.append('\n');
      if (source.created()) {
        newCount++;
        appendChanges(text, source.changes());
        appendNames(text, "writers that must move to it", source.affectedWriters());
      }
    }
    for (DefinitionsReply.View view : reply.views()) {
      appendHeading(text, "view", view.name(), view.generation(), view.created());
      text.append(applied || !view.created() ? ", " + view.state() + "\n" : "\n");
      if (view.created()) {
        newCount++;
        appendChanges(text, view.changes());
        appendNames(text, "deployments on other generations", view.affectedDeployments());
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

  private static void appendHeading(
      StringBuilder text, String kind, String name, int generation, boolean created) {
    text.append(
        "%s %s %s@%d: %s"
            .formatted(created ? "+" : "=", kind, name, generation, created ? "new" : "unchanged"));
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

  private static void appendNames(StringBuilder text, String label, List<String> names) {
    if (!names.isEmpty()) {
      text.append("    ").append(label).append(": ").append(String.join(", ", names)).append('\n');
    }
  }
}
