package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.store.congestion.ReplyBudget;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestLoop;
import dev.genlock.transform.TransformEvaluator;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads one stored row under feature masks. */
class FeatureSelectionTest {
  private static final WarmupRows SAMPLE = new WarmupRows(new SplittableRandom(1));
  private static final int VIEW_ID = 2;
  private static final byte[] KEY = {7};

  private final TestLoop loop = new TestLoop();
  private final TableMemory memory = new TableMemory();
  private final RowTable table = memory.createTable(1);
  private boolean isCompiled = true;
  private byte[] reply = {};

  @AfterEach
  void close() {
    memory.close();
  }

  @Test
  void replyHoldsTheTagAndOnlyTheSelectedFeatures() {
    long mask = 0b010_0010_1000;
    RowLayout whole = SAMPLE.transform.getOutputLayout();
    BitSet features = BitSet.valueOf(new long[] {mask});
    RowLayout selected = whole.selectColumns(features);
    TransformEvaluator evaluator = SAMPLE.transform.createEvaluator();
    int rowOffset = ReadFrames.REPLY_HEADER_BYTES + Integer.BYTES;
    for (byte[] row : SAMPLE.rows) {
      assertThat(readRow(row, mask)).isEqualTo(ReadFrames.STATUS_OK);
      selected.validate(reply, rowOffset, reply.length - rowOffset);
      evaluator.apply(row, 0, row.length);
      int column = 0;
      for (int feature : RowHeader.isTombstone(row, 0) ? new int[0] : features.stream().toArray()) {
        assertThat(selected.getValue(reply, rowOffset, column++))
            .isEqualTo(whole.getValue(evaluator.getOutput(), 0, feature));
      }
    }
  }

  @Test
  void routeThatKeepsAProjectorStillFollowsEachMask() {
    byte[] row = SAMPLE.rows.getFirst();
    long[] masks = {0b001, 0b110, 0b001, 0b111};
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    for (long mask : masks) {
      readRow(row, mask);
      expected.writeBytes(getReplyRows());
    }

    assertThat(readRow(row, masks)).isEqualTo(ReadFrames.STATUS_OK);
    assertThat(getReplyRows()).isEqualTo(expected.toByteArray());
    assertThat(readRow(row, 1, 0)).isEqualTo(ErrorCode.INVALID_ARGUMENT.getWireNumber());
  }

  private byte[] getReplyRows() {
    return Arrays.copyOfRange(reply, ReadFrames.REPLY_HEADER_BYTES, reply.length);
  }

  @Test
  void refusesMasksThatAreEmptyTooLongOrTooMany() {
    byte[] row = SAMPLE.rows.getFirst();
    int invalid = ErrorCode.INVALID_ARGUMENT.getWireNumber();
    assertThat(readRow(row, 0)).isEqualTo(invalid);
    assertThat(readRow(row, 1L << WarmupRows.FEATURES.size())).isEqualTo(invalid);
    assertThat(readRow(row, LongStream.range(1, 600).toArray())).isEqualTo(invalid);
  }

  @Test
  void refusesAReadThatNeedsAnAbsentColumnOrTransform() {
    byte[] row = SAMPLE.rows.getFirst();
    DerivedColumnWriter writer = new DerivedColumnWriter();
    writer.begin(row, 0, row.length);
    byte[] withoutColumns = Arrays.copyOf(writer.getBuffer(), writer.finish());
    long storedFeature = 1L << (WarmupRows.FEATURES.size() - 1);
    int unavailable = ErrorCode.UNAVAILABLE.getWireNumber();

    assertThat(readRow(withoutColumns, 1)).isEqualTo(ReadFrames.STATUS_OK);
    assertThat(readRow(withoutColumns, storedFeature)).isEqualTo(unavailable);
    isCompiled = false;
    assertThat(readRow(row, 1)).isEqualTo(unavailable);
  }

  /** Stores {@code row}, reads it once for each mask in one request, and returns the status. */
  private int readRow(byte[] row, long... masks) {
    table.put(KeyHash.compute(KEY, 0, KEY.length), KEY, 0, KEY.length, row, 0, row.length);
    ByteBuffer request =
        ByteBuffer.allocate(ReadFrames.REQUEST_HEADER_BYTES + 7 + 10 * masks.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(ReadFrames.REQUEST_ROUTE_OFFSET, VIEW_ID)
            .position(ReadFrames.REQUEST_HEADER_BYTES);
    request.putShort((short) masks.length).putShort((short) 1);
    for (long mask : masks) {
      request.put((byte) 0).put((byte) 1).putLong(mask);
    }
    request.putShort((short) KEY.length).put(KEY);
    ServingView view = createView();
    ReadExecutor executor =
        new ReadExecutor(
            loop, memory, new ReplyBudget(loop), new ServingMetrics(new SimpleMeterRegistry()));
    ReadExecutor.ReplySink sink =
        (frame, offset, length) -> reply = Arrays.copyOfRange(frame, offset, offset + length);
    ReadPlanner.Plan plan =
        executor.planner.addWaitingRequest(view, Principal.TRUSTED, sink, request.array());
    plan = plan == ReadPlanner.Plan.PLANNED ? executor.planner.checkRequest(0, _ -> false) : plan;
    if (plan != ReadPlanner.Plan.PLANNED) {
      return plan.errorCode.getWireNumber();
    }
    executor.execute(view, request.array(), 0, () -> {}, null);
    return reply[ReadFrames.REPLY_STATUS_OFFSET];
  }

  private ServingView createView() {
    ShardState shard = new ShardState(0, memory, null, new SplittableRandom(1), false);
    table.publishTo(shard.getCompleteViews(), VIEW_ID, 1, 1);
    ServingRoute route =
        new ServingRoute(
            List.of(new ServingRoute.View(VIEW_ID, 1, 0, 1)),
            Map.of(),
            _ -> isCompiled ? SAMPLE.transform : null,
            null,
            new AtomicLong());
    long deadlineNanos = loop.getNanoTime() + 1_000_000;
    return new ServingView(
        new Lease(1, deadlineNanos, deadlineNanos, loop.getNanoTime(), 0, 0),
        ServingRoutes.EMPTY.withChanges(Map.of((long) VIEW_ID, route)),
        new ShardState[][] {{shard}});
  }
}
