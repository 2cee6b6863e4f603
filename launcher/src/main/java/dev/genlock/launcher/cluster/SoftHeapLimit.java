package dev.genlock.launcher.cluster;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Map;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's soft limit a headroom above the heap in use after a collection. Without a limit the
 * heap spreads to its maximum, and with a fixed low one a large catalog would be collected without
 * pause. See journal/store-memory.md.
 */
public final class SoftHeapLimit {
  static final long MIN_BYTES = 192 << 20;

  /** ZGC reserves part of it for relocation. With 64 MiB, it collected eleven times as often. */
  private static final long HEADROOM_BYTES = 192 << 20;

  private static final String OPTION_NAME = "SoftMaxHeapSize";

  private SoftHeapLimit() {}

  /** Does nothing unless the JVM started with ZGC and the limit {@link #MIN_BYTES}. */
  public static void followUsedHeap() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Long.parseLong(options.getVMOption(OPTION_NAME).getValue()) != MIN_BYTES) {
      return;
    }
    for (GarbageCollectorMXBean collector :
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
      if (collector.getName().matches("ZGC .* Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener(
                (_, _) ->
                    options.setVMOption(
                        OPTION_NAME, Long.toString(computeLimitBytes(collector.getLastGcInfo()))),
                null,
                null);
      }
    }
  }

  private static long computeLimitBytes(GcInfo collection) {
    long usedBytes =
        collection.getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> pool.getKey().startsWith("ZGC"))
            .map(Map.Entry::getValue)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return Math.min(computeLimitBytes(usedBytes), Runtime.getRuntime().maxMemory());
  }

  /**
   * The headroom does not grow in proportion to {@code usedBytes}, which counts whole pages. After
   * a load, most of it is medium pages of 32 MiB that are nearly empty.
   */
  static long computeLimitBytes(long usedBytes) {
    long headroomBytes = Math.min(usedBytes, Math.max(HEADROOM_BYTES, usedBytes / 4));
    return Math.max(MIN_BYTES, usedBytes + headroomBytes);
  }
}
