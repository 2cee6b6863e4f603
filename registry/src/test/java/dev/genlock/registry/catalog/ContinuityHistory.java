package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.AdminRequest.DeclareComplete;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.Refusal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A random history of stats@1, which stats@2 feeds. Each topic produces one record a minute, and
 * the writers state only the truth. The oracle knows no intervals: it keeps the minutes whose
 * records are saved, and compares the gate with them after every step.
 */
final class ContinuityHistory extends ContinuityFixture {
  private static final int MAX_LAG_MINUTES = 10;
  private static final int STEP_COUNT = 40;
  private static final Pattern DECLARED_TIME = Pattern.compile("--until (\\S+)");

  private static final class Writer {
    int generation;
    String name;
    String topic;
    long token;
    int startMinute;
    int nextMinute;
    boolean statesStart;
    boolean isRunning = true;
    boolean hasLoss;
  }

  private record Version(int number, int asOfMinute) {}

  int requiredPassCount;
  int requiredRefusalCount;
  private final SplittableRandom random;
  private final List<String> steps = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final Map<String, BitSet> savedMinutes = new TreeMap<>();
  private final Map<String, BitSet> skippedMinutes = new TreeMap<>();
  private final BitSet pushMinutes = new BitSet();
  private final List<Version> versions = new ArrayList<>();
  private final boolean hasPushes;
  private final int maxStalenessMinutes;
  private final Instant origin;
  private Version served;
  private boolean isPushing = true;
  private int minute;
  private int recoveryMinute = -1;
  private int pushGapEndMinute = -1;
  private int declaredMinute = -1;

  ContinuityHistory(int seed) {
    random = new SplittableRandom(seed);
    steps.add("seed " + seed);
    host.checkReplica = false;
    hasPushes = random.nextBoolean();
    maxStalenessMinutes = random.nextBoolean() ? 30 : 1_000_000;
    List<String> topics =
        List.of("orders", "refunds").subList(0, random.nextInt(hasPushes ? 0 : 1, 3));
    String settings =
        "max_lag: %dm, inputs: [%s]"
            .formatted(
                MAX_LAG_MINUTES,
                String.join(
                    ", ",
                    Stream.concat(topics.stream(), Stream.of("push").filter(_ -> hasPushes))
                        .toList()));
    applyAndBackfill(formatSource(settings) + formatView("prep", 1, maxStalenessMinutes + "m"));
    apply(formatSource(settings, "added"));
    origin = getNow();
    for (String topic : topics) {
      savedMinutes.put(topic, new BitSet());
      skippedMinutes.put(topic, new BitSet());
    }
    loadSnapshot(0);
    topics.forEach(this::startWriter);
  }

  ContinuityHistory runSteps() {
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        runMinute();
      }
      runRandomEvent();
      checkGate();
    }
    return this;
  }

  private void runMinute() {
    minute++;
    advanceTime(Duration.between(getNow(), getTime(minute)));
    if (hasPushes && isPushing) {
      push(random.nextInt(1, 3));
      int maintainedMinute =
          Math.max(pushMinutes.length() - 1, Math.max(served.asOfMinute(), declaredMinute));
      pushGapEndMinute = minute - maintainedMinute > MAX_LAG_MINUTES ? minute : pushGapEndMinute;
      pushMinutes.set(minute);
    }
    for (Writer writer : writers) {
      if (writer.isRunning) {
        readRecords(writer, Math.min(minute + 1, writer.nextMinute + 8), List.of());
      }
    }
  }

  private void readRecords(Writer writer, int endMinute, List<SkippedPositions> skipped) {
    savedMinutes.get(writer.topic).set(writer.nextMinute, endMinute);
    writer.nextMinute = endMinute;
    call(
        createCheckpoint(
            writer.generation,
            writer.name,
            writer.token,
            Map.of("0", (long) endMinute),
            writer.statesStart ? getTime(writer.startMinute) : null,
            getTime(endMinute - 1),
            skipped,
            null));
  }

  private void runRandomEvent() {
    Writer writer = writers.isEmpty() ? null : writers.get(random.nextInt(writers.size()));
    int event = random.nextInt(writer == null ? 5 : 0, 14);
    steps.add(
        "minute %d: event %d of %s"
            .formatted(minute, event, writer == null ? "none" : writer.name));
    switch (event) {
      case 0 -> startWriter(writer.topic);
      case 1 -> writer.isRunning = false;
      case 2, 3 -> {
        openSession(writer);
        writer.isRunning = true;
      }
      case 4 -> skipRecords(writer);
      case 5 -> isPushing = !isPushing;
      case 6 -> loadSnapshot(Math.max(0, minute - random.nextInt(20)));
      case 7 -> rollBackData();
      case 8 -> recoverShard();
      case 9 -> runPrintedDeclaration();
      default -> isPushing |= random.nextBoolean();
    }
  }

  private void startWriter(String topic) {
    Writer writer = new Writer();
    writer.generation = random.nextInt(1, 3);
    writer.name = "writer" + writers.size();
    writer.topic = topic;
    writer.statesStart = random.nextInt(4) > 0;
    writer.startMinute = writer.statesStart ? Math.max(0, minute - random.nextInt(60)) : minute;
    writer.nextMinute = writer.startMinute;
    writers.add(writer);
    openSession(writer);
    readRecords(writer, writer.startMinute + 1, List.of());
  }

  private void openSession(Writer writer) {
    writer.token =
        call(new OpenWriter("stats", writer.generation, writer.name, writer.topic)).token();
  }

  /** Loses the records that {@code writer} has not read yet. */
  private void skipRecords(Writer writer) {
    if (writer.nextMinute <= minute) {
      skippedMinutes.get(writer.topic).set(writer.nextMinute, minute + 1);
      SkippedPositions skip = new SkippedPositions("0", writer.nextMinute, minute + 1);
      writer.nextMinute = minute + 1;
      writer.hasLoss = true;
      readRecords(writer, minute + 1, List.of(skip));
    }
  }

  private void loadSnapshot(int asOfMinute) {
    served =
        new Version(replace(1, getTime(asOfMinute)).generations().getFirst().version(), asOfMinute);
    versions.add(served);
    declaredMinute = -1;
  }

  private void rollBackData() {
    Version target = versions.get(random.nextInt(versions.size()));
    if (listVersions(1).contains(target.number() + " ARCHIVED")) {
      rollBackSource(1, target.number());
      served = target;
      declaredMinute = -1;
    }
  }

  private void recoverShard() {
    if (random.nextInt(4) == 0) {
      call(new AdminRequest.RecoverShard(2));
      recoveryMinute = minute;
    }
  }

  /** Asserts that the command which a refusal prints ends every refusal by rules 1 and 2. */
  private void runPrintedDeclaration() {
    runMinute();
    for (Refusal refusal : listRefusals()) {
      Matcher time = DECLARED_TIME.matcher(refusal.message());
      if (time.find()) {
        Instant until = Instant.parse(time.group(1));
        call(new DeclareComplete(List.of("stats@1"), until, "accepted"));
        declaredMinute = (int) Duration.between(origin, until).toMinutes();
        assertThat(listRefusals())
            .as("%s", steps)
            .noneMatch(other -> other.message().contains("has a gap"));
        return;
      }
    }
  }

  private void checkGate() {
    List<Refusal> refusals = listRefusals();
    int horizon =
        Math.max(Math.max(served.asOfMinute(), declaredMinute), minute - maxStalenessMinutes);
    if (isRecordMissing(horizon)) {
      requiredRefusalCount++;
      assertThat(refusals).as("%s", steps).isNotEmpty();
    } else if (isHealthy(horizon)) {
      requiredPassCount++;
      assertThat(refusals).as("%s", steps).isEmpty();
    }
  }

  /** Returns whether a record after {@code horizon} is lost, or is later than max_lag. */
  private boolean isRecordMissing(int horizon) {
    for (String topic : savedMinutes.keySet()) {
      BitSet saved = savedMinutes.get(topic);
      BitSet lost = (BitSet) skippedMinutes.get(topic).clone();
      lost.andNot(saved);
      int lastReadMinute = Math.max(saved.length(), skippedMinutes.get(topic).length()) - 1;
      boolean hasStopped = Math.max(lastReadMinute, served.asOfMinute()) < minute - MAX_LAG_MINUTES;
      if (hasStopped
          || lost.length() - 1 > horizon
          || saved.nextClearBit(horizon + 1) <= minute - MAX_LAG_MINUTES) {
        return true;
      }
    }
    return recoveryMinute > horizon
        || pushGapEndMinute > horizon
        || (hasPushes && findLongestPause(minute - maxStalenessMinutes + 1) > MAX_LAG_MINUTES);
  }

  /** Returns whether a chain of writers without a loss has read each topic up to the present. */
  private boolean isHealthy(int horizon) {
    return recoveryMinute < horizon
        && pushGapEndMinute <= horizon
        && (!hasPushes
            || (pushMinutes.get(minute)
                && findLongestPause(minute - maxStalenessMinutes) < MAX_LAG_MINUTES))
        && savedMinutes.keySet().stream().allMatch(topic -> isFullyRead(topic, horizon));
  }

  /** The loss of another writer in this minute counts until the next checkpoint. */
  private boolean isFullyRead(String topic, int horizon) {
    List<Writer> intact =
        writers.stream()
            .filter(writer -> writer.topic.equals(topic) && !writer.hasLoss)
            .sorted(Comparator.comparingInt(writer -> writer.startMinute))
            .toList();
    int reachedMinute = -1;
    boolean hasCurrentWriter = false;
    for (Writer writer : intact) {
      if (writer.startMinute <= Math.max(horizon, reachedMinute)) {
        reachedMinute = Math.max(reachedMinute, writer.nextMinute - 1);
        hasCurrentWriter |= writer.isRunning && writer.nextMinute > minute;
      }
    }
    return hasCurrentWriter && !skippedMinutes.get(topic).get(minute);
  }

  /**
   * Returns the longest pause of the pushes after the snapshot that ends at {@code minEndMinute} or
   * later.
   */
  private int findLongestPause(int minEndMinute) {
    int longestMinutes = 0;
    int lastMinute = Math.max(served.asOfMinute(), declaredMinute);
    for (int next = lastMinute + 1; next <= minute; next++) {
      if (pushMinutes.get(next) || next == minute) {
        if (next >= minEndMinute) {
          longestMinutes = Math.max(longestMinutes, next - lastMinute);
        }
        lastMinute = next;
      }
    }
    return longestMinutes;
  }

  private List<Refusal> listRefusals() {
    return getStatus().views().getFirst().refusals();
  }

  private Instant getTime(int atMinute) {
    return origin.plus(MINUTE.multipliedBy(atMinute));
  }
}
