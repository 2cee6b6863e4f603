package dev.genlock.store.lease;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.NodeMessage.ClockQuery;
import dev.genlock.protocol.control.RegistryMessage.ClockReply;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ReferenceInterval} for the monotonic clock of each registry process that the
 * node's shards use as a reference. A node that uses none sends no query.
 *
 * <p>All primaries choose by the same rule, so a node usually queries one process often, and the
 * others once a second. The queries of all nodes have random phases and a bounded total rate.
 */
public final class ReferenceClocks {
  private static final Logger LOG = LoggerFactory.getLogger(ReferenceClocks.class);

  /** An interval widens by 4% of this, and reads of an entry's rows are held for its width. */
  private static final long MIN_QUERY_INTERVAL_NANOS = 10_000_000;

  /** One registry process thus answers at most about 4,000 queries a second. */
  private static final long QUERY_INTERVAL_PER_NODE_NANOS = 250_000;

  private static final long DISCOVERY_INTERVAL_NANOS = 1_000_000_000L;
  private static final long REPLY_TIMEOUT_NANOS = 200_000_000;
  private static final long IDLE_TIMEOUT_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final BiConsumer<Address, ClockQuery> sender;
  private final IntSupplier nodeCount;
  private final List<Source> sources;
  private final Map<Long, Reference> referencesById = new HashMap<>();
  private final List<BiConsumer<Address, ClockReply>> mirrors = new ArrayList<>();
  private Consumer<ReferenceInterval> listener = _ -> {};
  private boolean isQuerying;
  private long lastUseNanos;
  private long lastDiscoveryNanos;

  // The suspended time at the last query, and the lease clock at the first query with that time.
  private long suspendedNanos = -1;
  private long resumedNanos;

  private static final class Reference {
    final ReferenceInterval interval;
    boolean isUsed;
    long lastUseNanos;

    Reference(long referenceId) {
      interval = new ReferenceInterval(referenceId);
    }

    /** A commit waits for the interval's width, which is the round trip of its best reply. */
    boolean isNarrow(long nowNanos) {
      return interval.isBounded()
          && interval.getLatestNanos(nowNanos) - interval.getEarliestNanos(nowNanos)
              < REPLY_TIMEOUT_NANOS;
    }
  }

  /** The address of a registry node, and the process that answered there last. */
  private static final class Source {
    final Address address;
    @Nullable Reference reference;
    boolean isLeader;
    boolean isAwaitingReply;
    long awaitingSinceNanos;

    Source(Address address) {
      this.address = address;
    }

    boolean isResponsive(long nowNanos) {
      return !isAwaitingReply || nowNanos - awaitingSinceNanos < REPLY_TIMEOUT_NANOS;
    }
  }

  ReferenceClocks(
      EventLoop loop,
      List<Address> addresses,
      BiConsumer<Address, ClockQuery> sender,
      IntSupplier nodeCount) {
    this.loop = loop;
    this.sender = sender;
    this.nodeCount = nodeCount;
    sources = addresses.stream().map(Source::new).toList();
  }

  /** Returns clocks for {@code otherLoop} that query through these, or these for their own loop. */
  ReferenceClocks createMirror(EventLoop otherLoop, Executor toOriginal, Executor toMirror) {
    if (otherLoop.equals(loop)) {
      return this;
    }
    ReferenceClocks mirror =
        new ReferenceClocks(
            otherLoop,
            sources.stream().map(source -> source.address).toList(),
            (address, query) -> toOriginal.execute(() -> sender.accept(address, query)),
            nodeCount);
    mirrors.add((address, reply) -> toMirror.execute(() -> mirror.handleReply(address, reply)));
    return mirror;
  }

  /** {@code newListener} receives each interval that a reply has updated. */
  public void setListener(Consumer<ReferenceInterval> newListener) {
    listener = newListener;
  }

  /**
   * Returns the reference for a new time, or null if no registry process has answered lately. The
   * leader comes last, because its loop is the busiest.
   */
  public @Nullable ReferenceInterval chooseReference() {
    long nowNanos = loop.getNanoTime();
    recordUse(nowNanos);
    return sources.stream()
        .filter(source -> source.isResponsive(nowNanos))
        .filter(source -> source.reference != null && source.reference.isNarrow(nowNanos))
        .min(
            Comparator.<Source, Boolean>comparing(source -> source.isLeader)
                .thenComparingLong(ReferenceClocks::getReferenceId))
        .map(source -> trackReference(getReferenceId(source)))
        .orElse(null);
  }

  /** Returns the interval of {@code referenceId}, and keeps it narrow for the next seconds. */
  public ReferenceInterval trackReference(long referenceId) {
    long nowNanos = loop.getNanoTime();
    Reference reference = referencesById.computeIfAbsent(referenceId, Reference::new);
    boolean startsUse = isQuerying && !reference.isUsed;
    reference.isUsed = true;
    reference.lastUseNanos = nowNanos;
    recordUse(nowNanos);
    if (startsUse) {
      queryAllSources(nowNanos);
    }
    return reference.interval;
  }

  void handleReply(Address address, ClockReply reply) {
    mirrors.forEach(mirror -> mirror.accept(address, reply));
    if (!isQuerying) {
      return;
    }
    Reference reference = referencesById.computeIfAbsent(reply.referenceId(), Reference::new);
    for (Source source : sources) {
      if (source.address.equals(address)) {
        source.reference = reference;
        source.isLeader = reply.isLeader();
        source.isAwaitingReply = false;
      }
    }
    // A step of the wall clock within a round trip would postpone visibility times by its length.
    if (suspendedNanos != loop.getSuspendedNanos() || reply.sentNanos() - resumedNanos < 0) {
      return;
    }
    ReferenceInterval interval = reference.interval;
    boolean wasBounded = interval.isBounded();
    interval.updateSuspendedNanos(suspendedNanos);
    interval.addSample(reply.sentNanos() - suspendedNanos, reply.timeNanos(), loop.getNanoTime());
    if (wasBounded && !interval.isBounded()) {
      LOG.warn(
          "The monotonic clock of this node or of registry node {} has run over 1% fast or slow",
          address);
    }
    listener.accept(interval);
  }

  private static long getReferenceId(Source source) {
    return source.reference == null ? 0 : source.reference.interval.getReferenceId();
  }

  private void recordUse(long nowNanos) {
    lastUseNanos = nowNanos;
    if (!isQuerying) {
      isQuerying = true;
      queryAllSources(nowNanos);
      scheduleQueries();
    }
  }

  private void scheduleQueries() {
    long intervalNanos =
        Math.max(MIN_QUERY_INTERVAL_NANOS, nodeCount.getAsInt() * QUERY_INTERVAL_PER_NODE_NANOS);
    loop.schedule(
        intervalNanos * 3 / 4 + loop.getRandom().nextLong(intervalNanos / 2), this::sendQueries);
  }

  private void sendQueries() {
    long nowNanos = loop.getNanoTime();
    for (Reference reference : referencesById.values()) {
      reference.isUsed &= nowNanos - reference.lastUseNanos < IDLE_TIMEOUT_NANOS;
    }
    if (nowNanos - lastUseNanos >= IDLE_TIMEOUT_NANOS) {
      isQuerying = false;
      sources.forEach(source -> source.reference = null);
      referencesById.clear();
      return;
    }
    if (nowNanos - lastDiscoveryNanos >= DISCOVERY_INTERVAL_NANOS) {
      referencesById.values().removeIf(this::isObsolete);
      queryAllSources(nowNanos);
    } else {
      for (Source source : sources) {
        if (source.reference != null && source.reference.isUsed && source.isResponsive(nowNanos)) {
          querySource(source, nowNanos);
        }
      }
    }
    scheduleQueries();
  }

  private boolean isObsolete(Reference reference) {
    return !reference.isUsed && sources.stream().noneMatch(source -> source.reference == reference);
  }

  private void queryAllSources(long nowNanos) {
    lastDiscoveryNanos = nowNanos;
    sources.forEach(source -> querySource(source, nowNanos));
  }

  private void querySource(Source source, long nowNanos) {
    if (!source.isAwaitingReply) {
      source.isAwaitingReply = true;
      source.awaitingSinceNanos = nowNanos;
    }
    if (suspendedNanos != loop.getSuspendedNanos()) {
      suspendedNanos = loop.getSuspendedNanos();
      resumedNanos = nowNanos + suspendedNanos;
    }
    sender.accept(source.address, new ClockQuery(nowNanos + suspendedNanos));
  }
}
