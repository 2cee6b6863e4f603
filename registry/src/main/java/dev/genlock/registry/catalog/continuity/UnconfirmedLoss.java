package dev.genlock.registry.catalog.continuity;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A loss of unknown extent between two positions, which other writers of the partition may not
 * share. It is a gap until one of {@code witnesses} checkpoints beyond it without a loss of its
 * own.
 */
public record UnconfirmedLoss(List<WriterId> witnesses, long from, long to, Gap gap) {
  UnconfirmedLoss mergeLoss(UnconfirmedLoss later) {
    return new UnconfirmedLoss(
        witnesses.stream().filter(later.witnesses::contains).toList(),
        Math.min(from, later.from),
        Math.max(to, later.to),
        new Gap(gap.startMicros(), later.gap.endMicros(), gap.reason()));
  }

  boolean isRefutedBy(WriterRange range) {
    return witnesses.contains(range.writer()) && range.from() <= from && range.to() >= to;
  }

  Gap toGap() {
    String names =
        witnesses.stream()
            .map(witness -> witness.name() + " on generation " + witness.generation())
            .collect(Collectors.joining(" or "));
    return new Gap(
        gap.startMicros(),
        gap.endMicros(),
        "%s; it ends if writer %s reads up to position %d without a loss"
            .formatted(gap.reason(), names, to));
  }
}
