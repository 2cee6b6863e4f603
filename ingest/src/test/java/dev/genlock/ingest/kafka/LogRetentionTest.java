package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRetentionTest {
  private static final long NOW_MILLIS = 1000;

  @ParameterizedTest
  @CsvSource({
    "delete, 700, CreateTime, 200, 300",
    "'compact,delete', 700, CreateTime, 200, 300",
    "delete, 700, CreateTime, 400, 1000",
    "delete, 700, CreateTime, -1, 1000",
    "delete, -1, CreateTime, 200, 1000",
    "delete, 9223372036854775807, CreateTime, 200, 1000",
    "compact, 700, CreateTime, 200, 1000",
    "delete, 700, LogAppendTime, 400, 400",
    "delete, 700, LogAppendTime, -1, 1000"
  })
  void onlyTheBrokerDatesDeletedRecords(
      String policy,
      String retentionMillis,
      String timestampType,
      long firstMillis,
      long expectedMillis) {
    Config config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", policy),
                new ConfigEntry("retention.ms", retentionMillis),
                new ConfigEntry("message.timestamp.type", timestampType)));
    assertThat(LogRetention.fromConfig(config).computeDeletedUntilMillis(firstMillis, NOW_MILLIS))
        .isEqualTo(expectedMillis);
  }

  @Test
  void unreadableConfigurationDatesNoDeletedRecord() {
    assertThat(LogRetention.fromConfig(null).computeDeletedUntilMillis(200, NOW_MILLIS))
        .isEqualTo(NOW_MILLIS);
  }
}
