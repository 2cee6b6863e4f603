package dev.genlock.store.round;

/**
 * Estimates the CPU time that a packet takes outside this process, such as in a tunnel, and selects
 * the frame budget by it. Not thread-safe.
 *
 * <p>The estimate is the least-squares slope of that CPU time over the packet count. It compares
 * each interval with the one before, so the steady or drifting load of other programs cancels, and
 * their noise only widens the bounds. See journal/packet-cost.md.
 */
public final class PacketCostModel {
  private static final int MIN_DIFFERENCE_COUNT = 10;

  /** The distance of each bound from the estimate, in standard errors. */
  private static final double ERROR_FACTOR = 4;

  private final int processorCount;
  private FrameBudget budget;
  private long intervalCount;
  private double lastPacketCount;
  private double lastCpuNanos;

  // Sums over the differences between consecutive intervals.
  private double packetSquareSum;
  private double cpuSquareSum;
  private double productSum;

  public PacketCostModel(int processorCount) {
    this.processorCount = processorCount;
    budget = FrameBudget.select(processorCount, 0);
  }

  /**
   * Adds one of equally long intervals, in which other programs and the kernel used {@code
   * cpuNanos}.
   */
  public void recordInterval(double packetCount, double cpuNanos) {
    if (intervalCount++ > 0) {
      double packetDifference = packetCount - lastPacketCount;
      double cpuDifference = cpuNanos - lastCpuNanos;
      packetSquareSum += packetDifference * packetDifference;
      cpuSquareSum += cpuDifference * cpuDifference;
      productSum += packetDifference * cpuDifference;
    }
    lastPacketCount = packetCount;
    lastCpuNanos = cpuNanos;
    if (intervalCount > MIN_DIFFERENCE_COUNT && packetSquareSum > 0) {
      updateBudget();
    }
  }

  /**
   * Keeps the budget while any cost between the bounds selects it, so that it does not oscillate.
   */
  private void updateBudget() {
    double residualSum = Math.max(0, cpuSquareSum - productSum * productSum / packetSquareSum);
    double marginNanos =
        ERROR_FACTOR * Math.sqrt(residualSum / (double) (intervalCount - 2) / packetSquareSum);
    FrameBudget highest = FrameBudget.select(processorCount, getCostNanos() - marginNanos);
    FrameBudget lowest = FrameBudget.select(processorCount, getCostNanos() + marginNanos);
    if (budget.framesPerSecond() > highest.framesPerSecond()) {
      budget = highest;
    } else if (budget.framesPerSecond() < lowest.framesPerSecond()) {
      budget = lowest;
    }
  }

  /** Returns the estimate, which is 0 until the packet count has varied. */
  public double getCostNanos() {
    return packetSquareSum == 0 ? 0 : productSum / packetSquareSum;
  }

  public FrameBudget getBudget() {
    return budget;
  }
}
