package dev.genlock.registry.catalog.rollout;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.Route;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What callers' rollouts do to watches. {@link WatchManager} makes the registry's own changes. */
final class WatchPlanner {
  private static final Duration MIN_DURATION = Duration.ofSeconds(1);
  private static final Duration MAX_DURATION = Duration.ofDays(7);

  private WatchPlanner() {}

  static void checkArguments(AdminRequest.Promotion request) {
    Duration duration = request.watch();
    Double fraction = request.maxMissingFraction();
    if ((duration == null) != (fraction == null)) {
      throw invalidArgument(
          "watch is %s and max_missing_fraction is %s; expected both or neither"
              .formatted(duration == null ? null : Durations.format(duration), fraction));
    }
    if (duration != null
        && (duration.compareTo(MIN_DURATION) < 0 || duration.compareTo(MAX_DURATION) > 0)) {
      throw invalidArgument(
          "watch is %s; expected %s to %s"
              .formatted(
                  Durations.format(duration),
                  Durations.format(MIN_DURATION),
                  Durations.format(MAX_DURATION)));
    }
    if (fraction != null && !(fraction >= 0 && fraction < 1)) {
      throw invalidArgument(
          "max_missing_fraction is " + fraction + "; expected at least 0 and less than 1");
    }
  }

  /** Refuses to watch a promotion of {@code before} that no rollback could undo. */
  static void checkRollbackTarget(Deployment before, boolean isStep) {
    if (before.activeManifestId() == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "deployment %s has no active manifest to roll back to; promote its first one without watch"
              .formatted(before.name()));
    } else if (!isStep) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "manifest %s is already active in deployment %s, so a watch has nothing to roll back; name a new model version"
              .formatted(before.activeManifestId(), before.name()));
    }
  }

  /** Returns null unless {@code request} asks for a watch. */
  static @Nullable PromotionWatch createWatch(
      CatalogEditor editor, AdminRequest.Promotion request, List<String> manifestIds) {
    Duration duration = request.watch();
    return duration == null
        ? null
        : new PromotionWatch(
            editor.image.getNextEpoch(),
            editor.nowMicros + TimeUnit.MICROSECONDS.convert(duration),
            TimeUnit.MICROSECONDS.convert(duration),
            Objects.requireNonNull(request.maxMissingFraction()),
            manifestIds,
            PromotionWatch.computeStoreDigest(editor.image.nodes.getAll().values(), NodeInfo::live),
            PromotionWatch.State.WATCHING,
            null,
            null,
            false,
            0);
  }

  /**
   * Returns the watch that {@code before} has after {@code request}. It ends with the manifest that
   * its rollback would restore, so that the registry never undoes a revocation by itself.
   */
  static @Nullable PromotionWatch planRevocation(
      CatalogEditor editor, Deployment before, AdminRequest.RevokeManifest request) {
    PromotionWatch watch = before.findActiveWatch();
    if (watch == null) {
      return before.watch();
    }
    Route target = editor.getRouteHistory(before.name()).steps().getLast().activeRoute();
    if (target == null || !target.manifestId().equals(request.manifestId())) {
      PromotionWatch remaining = watch.withoutManifest(request.manifestId());
      return remaining.manifestIds().isEmpty() ? null : remaining;
    } else if (!request.force()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "manifest %s is the rollback target of deployment %s, which is watched until %s; wait, or use force, which ends the watch"
              .formatted(
                  request.manifestId(), before.name(), Timestamps.format(watch.endMicros())));
    }
    return null;
  }

  /**
   * Records the watches that {@code plan} ends, and returns the warnings about watches. {@code
   * editor} must not have applied the plan yet.
   */
  static List<String> recordEndedWatches(CatalogEditor editor, RoutePlan plan) {
    List<String> endedNames = new ArrayList<>();
    List<String> rolledBackNames = new ArrayList<>();
    for (Deployment after : plan.getDeployments()) {
      Deployment before = editor.image.deployments.find(after.name());
      PromotionWatch watch = before == null ? null : before.watch();
      if (watch == null || (after.watch() != null && after.watch().epoch() == watch.epoch())) {
        continue;
      }
      if (watch.state().isActive()) {
        endedNames.add(after.name());
      } else if (watch.state() == PromotionWatch.State.ROLLED_BACK && plan.rollback != null) {
        rolledBackNames.add(after.name());
      }
    }
    List<String> warnings = new ArrayList<>();
    if (!endedNames.isEmpty()) {
      editor.recordChange("cancel watch", Messages.formatList(endedNames), endedNames);
      warnings.add(
          "this ends the watch of the previous promotion of " + Messages.formatList(endedNames));
    }
    if (!rolledBackNames.isEmpty()) {
      warnings.add(
          "a watch has already rolled back the last promotion of %s, so this undoes an earlier one"
              .formatted(Messages.formatList(rolledBackNames)));
    }
    return warnings;
  }
}
