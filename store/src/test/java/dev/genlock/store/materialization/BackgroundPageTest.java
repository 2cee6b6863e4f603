package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.row.WorkBudget;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackgroundTask;
import dev.genlock.store.materialization.write.ShardContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BackgroundPageTest {
  @AutoClose private final ShardFixture fixture = new ShardFixture();

  @Test
  void taskReadsNoPageWhileAnotherHoldsTheLoopsShareOfTheHeap() {
    // The share of one loop is then smaller than a page, on any heap.
    fixture.node.loopCount = Integer.MAX_VALUE;
    BackgroundTask first = new SinglePageTask();
    BackgroundTask second = new SinglePageTask();

    addOneRow(first);
    assertThat(first.holdsRows()).isTrue();
    assertThat(second.isReady()).isFalse();

    addOneRow(first);
    assertThat(first.isFinished()).isTrue();
    assertThat(second.isReady()).isTrue();
  }

  private static void addOneRow(BackgroundTask task) {
    task.runStep(1, new WorkBudget(1, 0), 0);
  }

  private final class SinglePageTask extends BackgroundTask {
    private boolean hasReadPage;

    SinglePageTask() {
      super(new ShardContext(fixture.node, fixture.state, () -> {}), null);
    }

    @Override
    public boolean isCostly() {
      return false;
    }

    @Override
    public boolean hasReadAllPages() {
      return hasReadPage;
    }

    @Override
    public Write readPage(int pageBytes, long nowMicros, Write.Callback callback) {
      hasReadPage = true;
      byte[] rows =
          fixture.encodeRows(
              SOURCE_ID, new ShardFixture.Row(1, 1, 1.0), new ShardFixture.Row(2, 1, 1.0));
      return Write.createCopy(rows, Write.Kind.COPY, fixture.node.generations, 0, callback);
    }

    @Override
    public void addRows(Write write, RowBlockWriter expandedRows, long nowMicros) {}
  }
}
