package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.RoundPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each peer gets a frame, which takes all messages that wait for that peer. A token
 * bucket keeps the frames within the {@link FrameBudget}: while it is empty, peers take turns and
 * their frames grow.
 */
final class FrameSender {
  /** The share of one second's frames that may leave at once. */
  private static final double BURST_SHARE = 0.1;

  /** Leaves room for a burst, and for a clock that runs 1% fast. */
  private static final double SUSTAINED_SHARE = 0.89;

  private final EventLoop loop;
  private final Output output;
  private final Supplier<RoundPlan> currentPlan;
  private long nanosPerFrame;
  private long burstNanos;
  private final Map<String, Link> links = new HashMap<>();
  private final SequencedSet<Link> unbudgetedLinks = new LinkedHashSet<>();
  private final SequencedSet<Link> promptLinks = new LinkedHashSet<>();
  private final SequencedSet<Link> spacedLinks = new LinkedHashSet<>();

  /** The time by which the bucket is full again. */
  private long refilledNanos;

  private double speedup = 1;
  private long gapEndNanos;
  private boolean isFlushQueued;
  private boolean wasLastSpaced;
  private EventLoop.@Nullable Timer flushTimer;

  /** Writes messages to a connection. */
  interface Output {
    /** Returns the number of frames. */
    int writeFrames(String nodeId, List<PeerMessage> messages);
  }

  FrameSender(EventLoop loop, FrameBudget budget, Supplier<RoundPlan> currentPlan, Output output) {
    this.loop = loop;
    this.output = output;
    this.currentPlan = currentPlan;
    setBudget(budget);
    refilledNanos = loop.getNanoTime();
    gapEndNanos = refilledNanos;
  }

  /** Makes later frames count less by this factor. */
  void setSpeedup(double newSpeedup) {
    speedup = newSpeedup;
  }

  void setBudget(FrameBudget budget) {
    nanosPerFrame = (long) (1e9 / (SUSTAINED_SHARE * budget.framesPerSecond()));
    burstNanos = ((long) (BURST_SHARE * budget.framesPerSecond() - 1)) * nanosPerFrame;
  }

  /** Sends at the end of this loop pass, or as soon as the budget allows. */
  void send(String nodeId, PeerMessage message) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    link.messages.add(message);
    promptLinks.add(link);
    queueFlush();
  }

  /** Sends at the end of this loop pass, outside the budget. */
  void sendUnbudgeted(String nodeId, PeerMessage message) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    link.messages.add(message);
    unbudgetedLinks.add(link);
    queueFlush();
  }

  private void queueFlush() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      loop.execute(
          () -> {
            isFlushQueued = false;
            while (!unbudgetedLinks.isEmpty()) {
              flushLink(unbudgetedLinks.getFirst());
            }
            flushLinks();
          });
    }
  }

  /**
   * Sends with the next frame to the node, which is due at most {@code lingerNanos} from now. Such
   * frames leave one by one, each followed by the sum of its messages' {@code gapNanos}, within the
   * limits of the plan.
   */
  void sendLater(String nodeId, PeerMessage message, long lingerNanos, long gapNanos) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    if (link.messages.isEmpty()) {
      link.lingerTimer =
          loop.schedule(
              lingerNanos,
              () -> {
                spacedLinks.add(link);
                flushLinks();
              });
    }
    link.messages.add(message);
    link.gapNanos += gapNanos;
  }

  private void flushLinks() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
    while (!promptLinks.isEmpty() || !spacedLinks.isEmpty()) {
      long nowNanos = loop.getNanoTime();
      long waitNanos = refilledNanos - burstNanos - nowNanos;
      boolean isGapOver = gapEndNanos - nowNanos <= 0;
      if (promptLinks.isEmpty()) {
        waitNanos = Math.max(waitNanos, gapEndNanos - nowNanos);
      }
      if (waitNanos > 0) {
        flushTimer = loop.schedule(waitNanos, this::flushLinks);
        return;
      }
      // While the bucket is empty, the two kinds alternate, so that neither starves.
      boolean takesSpaced =
          promptLinks.isEmpty() || (isGapOver && !spacedLinks.isEmpty() && !wasLastSpaced);
      wasLastSpaced = takesSpaced;
      if (takesSpaced) {
        RoundPlan plan = currentPlan.get();
        long gapNanos =
            Math.clamp(
                spacedLinks.getFirst().gapNanos, plan.getNoticeGapNanos(), plan.getMaxGapNanos());
        gapEndNanos = nowNanos + gapNanos;
      }
      int frameCount = flushLink((takesSpaced ? spacedLinks : promptLinks).getFirst());
      refilledNanos =
          nowNanos
              + Math.max(0, refilledNanos - nowNanos)
              + (long) (frameCount * nanosPerFrame / speedup);
    }
  }

  private int flushLink(Link link) {
    unbudgetedLinks.remove(link);
    promptLinks.remove(link);
    spacedLinks.remove(link);
    if (link.lingerTimer != null) {
      link.lingerTimer.cancel();
      link.lingerTimer = null;
    }
    List<PeerMessage> messages = link.messages;
    link.messages = new ArrayList<>();
    link.gapNanos = 0;
    return output.writeFrames(link.nodeId, messages);
  }

  private static final class Link {
    final String nodeId;
    List<PeerMessage> messages = new ArrayList<>();
    EventLoop.@Nullable Timer lingerTimer;
    long gapNanos;

    Link(String nodeId) {
      this.nodeId = nodeId;
    }
  }
}
