package dev.genlock.simulator.machine;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Owns the true time, the event queue and the root of all randomness of one simulation. Events run
 * on the calling thread in order of time and then of submission.
 *
 * <p>{@link #runUntil} is reentrant. That is how a simulated thread is suspended in the middle of a
 * call: the rest of the cluster runs inside it.
 */
public final class Scheduler {
  /** The true time at which every simulation starts: 2027-01-01T00:00:00Z. */
  public static final long START_NANOS = 1_798_761_600_000_000_000L;

  /** A run that needs more events is reported as a livelock. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Map<String, Long> counters = new HashMap<>();
  private final @Nullable Consumer<String> traceOutput;
  private long nowNanos = START_NANOS;
  private long eventCount;
  private int depth;

  /** The loop whose task is running, if any. */
  @Nullable SimulatedLoop currentLoop;

  private @Nullable Throwable failure;

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Creates a scheduler. Whether {@code traceOutput} is given has no effect on the run. */
  public Scheduler(long seed, @Nullable Consumer<String> traceOutput) {
    this.random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  /** Returns the true time in nanoseconds since the Unix epoch. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Advances the true time by one nanosecond, so that recorded times are totally ordered. */
  public long takeTimestampNanos() {
    return ++nowNanos;
  }

  /** Returns an independent generator derived from the seed. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task));
  }

  /** Runs the events up to {@code endNanos}, or until one of them throws. */
  public void runUntil(long endNanos) {
    depth++;
    SimulatedLoop suspendedLoop = currentLoop;
    currentLoop = null;
    while (failure == null && !events.isEmpty() && events.element().timeNanos <= endNanos) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.timeNanos);
      try {
        event.task.run();
      } catch (RuntimeException | AssertionError e) {
        reportFailure(e);
      }
      if (eventCount > MAX_EVENT_COUNT) {
        reportFailure(new IllegalStateException("more than " + MAX_EVENT_COUNT + " events"));
      }
    }
    depth--;
    currentLoop = suspendedLoop;
    if (failure == null) {
      nowNanos = Math.max(nowNanos, endNanos);
    }
  }

  /** Returns whether a thread is suspended inside a call. */
  boolean isNested() {
    return depth > 1;
  }

  /** Ends the run. Only the first failure is kept. */
  public void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
      trace("simulator", () -> "failure: " + cause);
    }
  }

  public @Nullable Throwable getFailure() {
    return failure;
  }

  /** Counts one occurrence of a situation that the run reached. */
  public void incrementCounter(String name) {
    addToCounter(name, 1);
  }

  public void addToCounter(String name, long count) {
    counters.merge(name, count, Long::sum);
  }

  public SortedMap<String, Long> getCounters() {
    return new TreeMap<>(counters);
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  public void trace(String actor, Supplier<String> message) {
    if (traceOutput != null) {
      double seconds = (nowNanos - START_NANOS) / 1e9;
      traceOutput.accept(String.format(Locale.ROOT, "%10.6f %s %s", seconds, actor, message.get()));
    }
  }
}
