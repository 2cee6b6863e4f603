package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the counts of a watch with its limit. At the watch's end any excess decides. Before it,
 * the excess must be too large for chance, so that the first few reads do not decide alone.
 */
public final class WatchEvaluator {
  /** A feature at the limit passes each early check, except with a probability below 10^-6. */
  private static final double MIN_LOG_ODDS = Math.log(1e6);

  /** A change of the watch of {@code deployment} at {@code epoch}. */
  public sealed interface Change {
    String deployment();

    long epoch();

    PromotionWatch applyTo(PromotionWatch watch);
  }

  /** Lets a watch run until {@code endMicros}, and no longer. */
  public record Extension(String deployment, long epoch, long endMicros) implements Change {
    @Override
    public PromotionWatch applyTo(PromotionWatch watch) {
      return watch.withExtension(endMicros);
    }
  }

  /** Gives a watch its {@code state} and {@code finding}. */
  public record Verdict(String deployment, long epoch, PromotionWatch.State state, String finding)
      implements Change {
    @Override
    public PromotionWatch applyTo(PromotionWatch watch) {
      return watch.withVerdict(state, finding);
    }

    /** The remaining counts can still show an excess, but not that there was none. */
    public Verdict allowForLostCounts() {
      return state == PromotionWatch.State.ROLLING_BACK
          ? this
          : new Verdict(
              deployment,
              epoch,
              PromotionWatch.State.INCONCLUSIVE,
              "an outage or restart may have hidden reads; otherwise " + finding);
    }
  }

  private record Feature(String manifestId, int index, long valueCount, long missingCount) {
    double getFraction() {
      return (double) missingCount / valueCount;
    }
  }

  private WatchEvaluator() {}

  /**
   * Returns null if the watch of {@code deployment} must go on.
   *
   * @param isFinal whether {@code counts} has all reports up to the watch's end
   */
  public static @Nullable Verdict evaluateWatch(
      CatalogEditor editor,
      Deployment deployment,
      Map<RouteKey, MissingValueCounts> counts,
      boolean isFinal) {
    PromotionWatch watch = Objects.requireNonNull(deployment.watch());
    double limit = watch.maxMissingFraction();
    Feature worst =
        listFeatures(deployment.name(), watch, counts).stream()
            .filter(
                feature ->
                    isFinal
                        || exceedsSignificantly(feature.valueCount, feature.missingCount, limit))
            .max(Comparator.comparingDouble(Feature::getFraction))
            .orElse(null);
    if (worst == null) {
      return isFinal
          ? new Verdict(
              deployment.name(),
              watch.epoch(),
              PromotionWatch.State.UNREAD,
              "no client reported a read")
          : null;
    }
    ManifestFeature[] names =
        editor.getManifest(worst.manifestId).features().unpack(ManifestFeature[].class);
    return new Verdict(
        deployment.name(),
        watch.epoch(),
        worst.getFraction() > limit
            ? PromotionWatch.State.ROLLING_BACK
            : PromotionWatch.State.PASSED,
        String.format(
            Locale.ROOT,
            "%d of %d values of %s (%.4f) were not PRESENT",
            worst.missingCount,
            worst.valueCount,
            worst.index < names.length ? names[worst.index] : "feature " + worst.index,
            worst.getFraction()));
  }

  /** Applies Chernoff's bound on the upper tail of the binomial distribution. */
  static boolean exceedsSignificantly(long valueCount, long missingCount, double limit) {
    double fraction = (double) missingCount / valueCount;
    if (fraction <= limit) {
      return false;
    }
    double logOdds = missingCount * Math.log(fraction / limit);
    if (fraction < 1) {
      logOdds += (valueCount - missingCount) * Math.log((1 - fraction) / (1 - limit));
    }
    return logOdds > MIN_LOG_ODDS;
  }

  /** Returns the features of which a value was read. */
  private static List<Feature> listFeatures(
      String deployment, PromotionWatch watch, Map<RouteKey, MissingValueCounts> countsByRoute) {
    List<Feature> features = new ArrayList<>();
    for (String manifestId : watch.manifestIds()) {
      MissingValueCounts counts = countsByRoute.get(new RouteKey(deployment, manifestId));
      if (counts != null && counts.watchEpoch() == watch.epoch()) {
        for (int index = 0; index < counts.valueCounts().length; index++) {
          if (counts.valueCounts()[index] > 0) {
            features.add(
                new Feature(
                    manifestId, index, counts.valueCounts()[index], counts.missingCounts()[index]));
          }
        }
      }
    }
    return features;
  }
}
