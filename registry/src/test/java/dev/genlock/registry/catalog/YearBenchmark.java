package dev.genlock.registry.catalog;

import dev.genlock.core.heap.RetainedSize;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.registry.catalog.AgingCluster.ChangeTimes;
import dev.genlock.registry.catalog.AgingCluster.Cleanup;
import dev.genlock.registry.catalog.coordinator.CatalogMeterCheck;
import dev.genlock.registry.catalog.tables.CatalogTables;
import dev.genlock.registry.state.RegistrySnapshot;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares the catalog of a new cluster with one that has been in use. The arguments are the number
 * of definition changes, of which 18,000 are a year, the loads per year, and a {@link Cleanup}.
 */
public final class YearBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int ROUND_CHANGE_COUNT = 50;

  private YearBenchmark() {}

  public static void main(String[] arguments) {
    int changeCount = Integer.parseInt(arguments[0]);
    int yearlyLoadCount = Integer.parseInt(arguments[1]);
    Cleanup cleanup = Cleanup.valueOf(arguments[2].toUpperCase(Locale.ROOT));
    AgingCluster aged = new AgingCluster(cleanup, yearlyLoadCount);
    CatalogMeterCheck meter = new CatalogMeterCheck();
    printSizes(aged, meter);
    while (aged.getChangeCount() < changeCount) {
      aged.runChange();
      if (aged.getChangeCount() % Math.ceilDiv(changeCount, 10) == 0) {
        printSizes(aged, meter);
      }
    }
    // Both are timed last and alternately, so that they run the same compiled code.
    AgingCluster fresh = new AgingCluster(cleanup, yearlyLoadCount);
    for (int round = 0; round < ROUND_COUNT; round++) {
      printTimes("new ", fresh);
      printTimes("aged", aged);
    }
  }

  private static void printSizes(AgingCluster cluster, CatalogMeterCheck meter) {
    ClusterImage image = cluster.host.getImage();
    CatalogTables tables = cluster.host.getCatalogTables();
    System.out.printf(
        "%d changes, %d loads: %d view generations, %d routes, %d manifests; snapshot %d KiB;"
            + " heap KiB: image %d (sources %d), definitions %d, manifests %d, route histories %d,"
            + " progress %d, whole state %d, history %d, replies %d, on a store node %d%n",
        cluster.getChangeCount(),
        cluster.getLoadCount(),
        image.views().size(),
        image.deployments().values().stream().mapToInt(item -> item.routes().size()).sum(),
        tables.state().manifests().size(),
        cluster.host.captureSnapshot().length >> 10,
        measureKibibytes(image.computeDeltaFrom(ClusterImage.EMPTY)),
        measureKibibytes(List.copyOf(image.sources().values())),
        measureKibibytes(tables.state().views()),
        measureKibibytes(tables.state().manifests()),
        measureKibibytes(tables.state().routeHistories()),
        measureKibibytes(tables.state().progress()),
        measureKibibytes(tables.state()),
        measureKibibytes(tables.auditLog().getEntries()),
        measureKibibytes(tables.getRetryRecords()),
        meter.checkVersion(tables.state(), image) >> 10);
  }

  private static long measureKibibytes(Object value) {
    return RetainedSize.measureBytes(value) >> 10;
  }

  private static void printTimes(String label, AgingCluster cluster) {
    List<ChangeTimes> times =
        Stream.generate(cluster::runChange).limit(ROUND_CHANGE_COUNT).toList();
    byte[] snapshot = cluster.host.captureSnapshot();
    LongStream decodeNanos =
        LongStream.generate(
                () -> AgingCluster.measureCpuNanos(() -> RegistrySnapshot.decode(snapshot)))
            .limit(5);
    System.out.printf(
        "%s median CPU ms: apply %.2f, READY %.2f, promote %.2f, snapshot decoding %.0f%n",
        label,
        computeMedianMillis(times, ChangeTimes::applyNanos),
        computeMedianMillis(times, ChangeTimes::backfillNanos),
        computeMedianMillis(times, ChangeTimes::promoteNanos),
        computeMedianMillis(decodeNanos));
  }

  private static double computeMedianMillis(
      List<ChangeTimes> times, ToLongFunction<ChangeTimes> getNanos) {
    return computeMedianMillis(times.stream().mapToLong(getNanos));
  }

  private static double computeMedianMillis(LongStream nanos) {
    long[] sortedNanos = nanos.sorted().toArray();
    return sortedNanos[sortedNanos.length / 2] / 1e6;
  }
}
