package dev.genlock.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WindowScanTest {
  private static final class GeneratedCursor implements EventCursor {
    private final byte[] text = {'a', 'b', 'c', 'd', 'e', 'f', 'g'};
    private final boolean hasTextInput;
    private int index;

    GeneratedCursor(boolean hasTextInput) {
      this.hasTextInput = hasTextInput;
    }

    @Override
    public void seekToEnd() {
      index = 64;
    }

    @Override
    public void seekBefore(Event position) {
      throw new AssertionError("a scan starts at the newest event");
    }

    @Override
    public boolean readPrevious(Event event) {
      event.setIdentity(--index * 1_000_000L, text, 0, 3);
      if (hasTextInput) {
        event.setBytes(text, index % 3, index % 4);
      } else {
        event.setDouble(index * 1.7);
      }
      return index >= 0;
    }
  }

  @ParameterizedTest
  @EnumSource
  void repeatedScansAllocateNothing(AggregateFunction function) {
    boolean hasTextInput = function.acceptsType(ValueType.STRING);
    ValueType type = hasTextInput ? ValueType.STRING : ValueType.FLOAT64;
    WindowScan scan = new WindowScan(TestFeature.of(function, type).createAggregate());
    EventCursor cursor = new GeneratedCursor(hasTextInput);
    AggregateResult result = new AggregateResult();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // The JVM allocates a few times while it links and compiles. A scan would do so in every round.
    long minByteCount = Long.MAX_VALUE;
    for (int round = 0; round < 10; round++) {
      long startByteCount = threads.getCurrentThreadAllocatedBytes();
      scan.read(cursor, 100_000_000, result);
      minByteCount =
          Math.min(minByteCount, threads.getCurrentThreadAllocatedBytes() - startByteCount);
    }
    assertThat(minByteCount).isZero();
    assertThat(result.getValueCount()).isPositive();
  }
}
