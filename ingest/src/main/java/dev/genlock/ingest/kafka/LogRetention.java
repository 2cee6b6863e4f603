package dev.genlock.ingest.kafka;

import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Dates the records that a broker has deleted from the start of a log. It keeps none of their
 * timestamps.
 *
 * @param retentionMillis the topic's {@code retention.ms}, or -1 if it is unlimited or unknown
 * @param hasLogAppendTime whether the broker assigns the timestamps, so that they ascend
 */
record LogRetention(long retentionMillis, boolean hasLogAppendTime) {
  static LogRetention fromConfig(@Nullable Config config) {
    boolean deletesByAge =
        getValue(config, TopicConfig.CLEANUP_POLICY_CONFIG, "")
            .contains(TopicConfig.CLEANUP_POLICY_DELETE);
    return new LogRetention(
        deletesByAge ? Long.parseLong(getValue(config, TopicConfig.RETENTION_MS_CONFIG, "-1")) : -1,
        getValue(config, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "").equals("LogAppendTime"));
  }

  /**
   * Returns an upper bound on the timestamps of the deleted records. A producer's timestamp bounds
   * no earlier record, but {@code retention.ms} deletes only older ones. That explains the start of
   * a log only if the log reaches back that far.
   *
   * @param firstMillis the timestamp of the log's first record, or -1 if it has none
   */
  long computeDeletedUntilMillis(long firstMillis, long nowMillis) {
    if (firstMillis < 0) {
      return nowMillis;
    }
    if (hasLogAppendTime) {
      return Math.min(firstMillis, nowMillis);
    }
    long expiredMillis = nowMillis - retentionMillis;
    return retentionMillis >= 0 && firstMillis <= expiredMillis ? expiredMillis : nowMillis;
  }

  private static String getValue(@Nullable Config config, String name, String defaultValue) {
    ConfigEntry entry = config == null ? null : config.get(name);
    return entry == null || entry.value() == null ? defaultValue : entry.value();
  }
}
