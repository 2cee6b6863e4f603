package dev.genlock.harness.demo;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.KeyBatch;
import dev.genlock.client.ReadCallback;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.load.PoissonDriver;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** A model server of the demo: it reads random restaurants under one manifest, and checks each. */
final class DemoModel {
  static final int VECTORS_PER_SECOND = 1000;
  static final int WARMUP_SECONDS = 3;

  private static final int MAX_SECONDS = 3600;

  private final String name;
  private final RestaurantData.Unit unit;
  private final FeatureReader reader;
  private final KeyBatch keys;
  private final RandomGenerator random = new SplittableRandom();
  private final PoissonDriver driver;
  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong wrongAnswerCount = new AtomicLong();

  /** Starts to read. {@code loop} is the loop of the reader's client. */
  DemoModel(String name, RestaurantData.Unit unit, FeatureReader reader, EventLoop loop) {
    this.name = name;
    this.unit = unit;
    this.reader = reader;
    keys = reader.createKeyBatch(1);
    RunSchedule schedule =
        RunSchedule.ofSeconds(System.nanoTime(), WARMUP_SECONDS, MAX_SECONDS, MAX_SECONDS);
    driver =
        new PoissonDriver(
            loop, schedule, VECTORS_PER_SECOND, Duration.ofSeconds(1), random, this::read);
  }

  String getManifestId() {
    return reader.getManifest().id();
  }

  /** Reads the example restaurant, and describes the answer and the reads so far. */
  String describe() {
    FeatureVector vector =
        reader.getVector(Map.of(RestaurantData.KEY_FIELD, RestaurantData.EXAMPLE_ID));
    return String.format(
        Locale.ROOT,
        "%s: prep_time = %5.1f %-3s from %s@%d   (%,d reads, %d failed, %d wrong)",
        name,
        vector.getDouble(0),
        unit.symbol,
        RestaurantData.VIEW,
        vector.getGeneration(0),
        answerCount.get(),
        failureCount.get(),
        wrongAnswerCount.get());
  }

  /** Stops reading, and returns the statistics of the reads after the warm-up. */
  CallStatistics stop() {
    driver.stop();
    driver.getStatistics(0).join();
    CallStatistics statistics = driver.getStatistics(1).join();
    reader.close();
    return statistics;
  }

  /** Includes the warm-up. */
  long getWrongAnswerCount() {
    return wrongAnswerCount.get();
  }

  private void read(PoissonDriver.Call call) {
    long restaurantId = random.nextInt(RestaurantData.RESTAURANT_COUNT);
    keys.setLong(0, 0, restaurantId);
    reader.read(
        keys,
        new ReadCallback() {
          @Override
          public void onSuccess(FeatureBatch batch) {
            answerCount.incrementAndGet();
            if (!isCorrect(batch.getVector(0), restaurantId)) {
              wrongAnswerCount.incrementAndGet();
            }
            call.recordSuccess();
          }

          @Override
          public void onFailure(GenlockException error) {
            failureCount.incrementAndGet();
            call.recordFailure(error);
          }
        });
  }

  private boolean isCorrect(FeatureVector vector, long restaurantId) {
    return vector.isPresent(0)
        && vector.getGeneration(0) == unit.generation
        && vector.getDouble(0) == unit.getExpectedValue(restaurantId, vector.getEventTimeMicros(0));
  }
}
