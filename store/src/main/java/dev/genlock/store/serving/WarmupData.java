package dev.genlock.store.serving;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.lease.Watermarks;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableCommand.Kind;
import dev.genlock.store.table.TableFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The generated shards, route and requests of a {@link JitWarmup}. They take each common branch of
 * the read path, because compiled code is discarded when it meets a branch that its profile lacks:
 * large, small and empty tables, absent and pending rows, short and long requests, and aggregates
 * with and without a summary.
 */
final class WarmupData {
  private static final long ROUTE_ID = -1;
  private static final int SHARD_COUNT = 2;
  private static final int BACKFILL_EPOCH = 1;

  /** The keys of each view. The first has several index segments, and the last has no row. */
  private static final int[] KEY_COUNTS = {16_000, 1_000, 300, 0};

  /** The aggregate view follows the plain ones. */
  private static final int AGGREGATE_INDEX = KEY_COUNTS.length;

  private static final int VIEW_COUNT = AGGREGATE_INDEX + 1;

  /** Every so many of the hot keys have more events than a chunk, and get further ones. */
  private static final int KEYS_PER_LARGE_KEY = 8;

  private static final int ENTRIES_PER_SUMMARY_UPDATE = 64;
  private static final int HOT_KEY_COUNT = 400;
  private static final int ROWS_PER_ENTRY = 16;
  private static final long LEASE_NANOS = TimeUnit.DAYS.toNanos(1);

  private final RandomGenerator random = new SplittableRandom(1);
  private final ShardState[] shards = new ShardState[SHARD_COUNT];
  private final LogEntry[] pendingEntries = new LogEntry[SHARD_COUNT];
  private final byte[] key = new byte[Long.BYTES];
  private final WarmupRows sample = new WarmupRows(random);
  private final WarmupEvents events = new WarmupEvents(random);

  WarmupData(TableFactory memory) {
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      LogEntry.Content content = createContent();
      shards[shardIndex] = new ShardState(shardIndex, memory, null, random, false);
      for (int viewIndex = 0; viewIndex < VIEW_COUNT; viewIndex++) {
        int viewId = getViewId(viewIndex);
        for (Kind kind : List.of(Kind.START_VIEW, Kind.COMPLETE_VIEW)) {
          content
              .commands()
              .add(new TableCommand(kind, viewId, getSourceId(viewIndex), BACKFILL_EPOCH));
        }
      }
      shards[shardIndex].apply(createEntry(content));
      content = createContent();
      for (int viewIndex = 0; viewIndex < KEY_COUNTS.length; viewIndex++) {
        for (int keyIndex = 0; keyIndex < KEY_COUNTS[viewIndex]; keyIndex++) {
          if (selectKey(keyIndex) == shardIndex) {
            appendRow(content.backfillRows(), getSourceId(viewIndex));
          }
        }
      }
      for (int keyIndex = 0; keyIndex < HOT_KEY_COUNT; keyIndex++) {
        int eventCount = keyIndex % KEYS_PER_LARGE_KEY == 0 ? 80 : random.nextInt(16);
        appendEvents(content.backfillRows(), shardIndex, keyIndex, eventCount, true);
      }
      shards[shardIndex].apply(createEntry(content));
      pendingEntries[shardIndex] = createEntry(createContent());
    }
  }

  ServingView createView(long nowNanos) {
    ServingRoute route =
        new ServingRoute(
            IntStream.range(0, VIEW_COUNT)
                .mapToObj(
                    i -> new ServingRoute.View(getViewId(i), getSourceId(i), 0, BACKFILL_EPOCH))
                .toList(),
            Map.of(),
            viewId -> viewId == getViewId(AGGREGATE_INDEX) ? events.transform : sample.transform,
            Principal.RouteRoles.of("warmup", "warmup"),
            new AtomicLong());
    long deadlineNanos = nowNanos + LEASE_NANOS;
    Watermark watermark = new Watermark(getSourceId(AGGREGATE_INDEX), 0, WarmupEvents.START_MICROS);
    return new ServingView(
        new Lease(1, deadlineNanos, deadlineNanos, nowNanos, WarmupEvents.START_MICROS, 0)
            .withWatermarks(new Watermarks(List.of(watermark))),
        ServingRoutes.EMPTY.withChanges(Map.of(ROUTE_ID, route)),
        new ShardState[][] {shards});
  }

  /** Applies one shard's pending entry and makes another pending, as a follower does. */
  void advanceLog(EventLoop loop) {
    int shardIndex = random.nextInt(SHARD_COUNT);
    shards[shardIndex].apply(pendingEntries[shardIndex]);
    LogEntry.Content content = createContent();
    for (int i = random.nextInt(SHARD_COUNT * ROWS_PER_ENTRY); i > 0; i--) {
      if (selectKey(random.nextInt(HOT_KEY_COUNT)) == shardIndex) {
        appendRow(content.sourceRows(), getSourceId(random.nextInt(KEY_COUNTS.length - 1)));
      }
    }
    int largeKeyIndex = random.nextInt(HOT_KEY_COUNT / KEYS_PER_LARGE_KEY) * KEYS_PER_LARGE_KEY;
    appendEvents(
        content.sourceRows(), shardIndex, largeKeyIndex, random.nextInt(4), random.nextInt(8) == 0);
    if (random.nextInt(ENTRIES_PER_SUMMARY_UPDATE) == 0) {
      events.updateSummaries(
          Arrays.stream(shards)
              .map(shard -> shard.findRows(getSourceId(AGGREGATE_INDEX)))
              .map(EventTable.class::cast)
              .toList());
    }
    pendingEntries[shardIndex] = createEntry(content);
    PendingKeys keys = PendingKeys.collect(List.of(pendingEntries[shardIndex]));
    long hiddenEndNanos = loop.getLeaseNanoTime() + (random.nextBoolean() ? LEASE_NANOS : 0);
    shards[shardIndex].setPendingKeys(
        random.nextBoolean() ? keys : keys.hideUntil(loop, hiddenEndNanos, false));
  }

  byte[] createRequest() {
    ByteBuffer frame = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
    frame.put(FrameType.READ_REQUEST);
    frame.putLong(ReadFrames.REQUEST_ROUTE_OFFSET, ROUTE_ID);
    int versionFlag = random.nextInt(16) == 0 ? ReadFrames.FLAG_DATA_VERSIONS : 0;
    frame.put(ReadFrames.REQUEST_FLAGS_OFFSET, (byte) (ReadFrames.FLAG_SKIP_PENDING | versionFlag));
    frame.position(ReadFrames.REQUEST_HEADER_BYTES);
    for (int groupIndex = random.nextInt(4); groupIndex >= 0; groupIndex--) {
      int viewCount = 1 + random.nextInt(3);
      int keyCount = random.nextInt(64) == 0 ? 50 : 1;
      frame.putShort((short) viewCount).putShort((short) keyCount);
      for (int i = 0; i < viewCount; i++) {
        int viewIndex = random.nextInt(VIEW_COUNT);
        int featureCount =
            (viewIndex == AGGREGATE_INDEX ? WarmupEvents.FEATURES : WarmupRows.FEATURES).size();
        frame.put((byte) viewIndex);
        if (random.nextInt(4) == 0) {
          frame.put((byte) 0);
        } else {
          frame.put((byte) 1).putLong(1 | 1L << random.nextInt(featureCount));
        }
      }
      for (int i = 0; i < keyCount; i++) {
        selectKey(random.nextInt(random.nextBoolean() ? HOT_KEY_COUNT : KEY_COUNTS[0]));
        frame.putShort((short) key.length).put(key);
      }
    }
    return Arrays.copyOf(frame.array(), frame.position());
  }

  /** Sets {@link #key}, and returns the index of its shard. */
  private int selectKey(int keyIndex) {
    LittleEndian.putLong(key, 0, keyIndex);
    return Keyspace.getSlotIndex(KeyHash.compute(key, 0, key.length), SHARD_COUNT);
  }

  private void appendRow(RowBlockWriter block, int tableId) {
    byte[] row = sample.rows.get(random.nextInt(sample.rows.size()));
    block.append(tableId, key, 0, key.length, row, 0, row.length);
  }

  /** Appends nothing if the key belongs to another shard. */
  private void appendEvents(
      RowBlockWriter block, int shardIndex, int keyIndex, int eventCount, boolean areLate) {
    for (int count = selectKey(keyIndex) == shardIndex ? eventCount : 0; count > 0; count--) {
      events.appendEvent(block, getSourceId(AGGREGATE_INDEX), key, areLate);
    }
  }

  private static int getSourceId(int viewIndex) {
    return 1 + viewIndex;
  }

  private static int getViewId(int viewIndex) {
    return getSourceId(viewIndex) + VIEW_COUNT;
  }

  private static LogEntry.Content createContent() {
    return new LogEntry.Content(0, new ArrayList<>(), new RowBlockWriter(), new RowBlockWriter());
  }

  private static LogEntry createEntry(LogEntry.Content content) {
    return LogEntry.create(1, 1, 1, 0, content);
  }
}
