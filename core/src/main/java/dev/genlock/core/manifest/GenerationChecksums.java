package dev.genlock.core.manifest;

import dev.genlock.core.definition.CanonicalForm;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Detects edits of the fields of a manifest file that no fingerprint covers, because they differ
 * between clusters. Each generation's checksum ends its view's description: release 0.2.0 refuses a
 * file with an unknown field. The files of that release have no checksums. For the same reason, the
 * suffix and no field holds {@link AcceptedGeneration#hasRelease1Limits}.
 */
final class GenerationChecksums {
  private static final String RELEASE_1_MARKER = ", limits of 0.1.0";
  private static final Pattern SUFFIX =
      Pattern.compile(
          " ?\\[genlock checksum (\\w{16})(" + Pattern.quote(RELEASE_1_MARKER) + ")?]\\z");

  private GenerationChecksums() {}

  /** Returns {@code views} as a file holds them. */
  static List<ViewBinding> addChecksums(List<ViewBinding> views) {
    return mapGenerations(views, GenerationChecksums::addChecksum);
  }

  /** Reverses {@link #addChecksums}, or throws INVALID_ARGUMENT if a checksum is wrong. */
  static List<ViewBinding> verifyAndRemoveChecksums(List<ViewBinding> views) {
    return mapGenerations(views, GenerationChecksums::verifyAndRemoveChecksum);
  }

  private static AcceptedGeneration addChecksum(AcceptedGeneration generation) {
    String marker = generation.hasRelease1Limits() ? RELEASE_1_MARKER : "";
    String suffix = "[genlock checksum " + computeChecksum(generation) + marker + "]";
    String description = generation.definition().description();
    if (description == null) {
      return replaceDescription(generation, suffix, false);
    }
    int length = description.length();
    while (length + 1 + suffix.length() > Names.MAX_TEXT_LENGTH) {
      length = description.offsetByCodePoints(length, -1);
    }
    return replaceDescription(generation, description.substring(0, length) + " " + suffix, false);
  }

  private static AcceptedGeneration verifyAndRemoveChecksum(AcceptedGeneration generation) {
    String description = generation.definition().description();
    if (description == null) {
      return generation;
    }
    Matcher suffix = SUFFIX.matcher(description);
    if (!suffix.find()) {
      return generation;
    }
    AcceptedGeneration decoded =
        replaceDescription(
            generation,
            suffix.group().startsWith(" ") ? description.substring(0, suffix.start()) : null,
            suffix.group(2) != null);
    if (!suffix.group(1).equals(computeChecksum(decoded))) {
      throw GenlockException.invalidArgument(
          ("the number, source_number, limits or retention of %s@%d does not match its checksum %s; a"
                  + " manifest cannot be edited")
              .formatted(generation.definition().name(), generation.number(), suffix.group(1)));
    }
    return decoded;
  }

  /** Shipped manifests depend on this result, so it must never change. */
  private static String computeChecksum(AcceptedGeneration generation) {
    Duration retention = generation.definition().source().retention();
    CanonicalForm form =
        new CanonicalForm("genlock.accepted-generation.v1")
            .add(generation.fingerprint())
            .add(generation.number())
            .add(generation.sourceNumber() == null ? null : generation.sourceNumber().toString())
            .add(retention == null ? null : Long.toString(retention.toMillis()));
    if (generation.hasRelease1Limits()) {
      form.add(RELEASE_1_MARKER);
    }
    return form.computeHash().substring(0, 16);
  }

  private static AcceptedGeneration replaceDescription(
      AcceptedGeneration generation, @Nullable String description, boolean hasRelease1Limits) {
    ViewDefinition view = generation.definition();
    return new AcceptedGeneration(
        generation.number(),
        generation.fingerprint(),
        view.withDescription(description),
        generation.sourceNumber(),
        hasRelease1Limits);
  }

  private static List<ViewBinding> mapGenerations(
      List<ViewBinding> views, UnaryOperator<AcceptedGeneration> function) {
    return views.stream()
        .map(
            binding ->
                new ViewBinding(
                    binding.alias(),
                    binding.view(),
                    binding.keyFields(),
                    binding.generations().stream().map(function).toList()))
        .toList();
  }
}
