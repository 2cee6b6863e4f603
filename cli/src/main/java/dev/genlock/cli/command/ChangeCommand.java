package dev.genlock.cli.command;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.EpochReply;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A command that changes the registry's state, and the options that every such command takes. */
public abstract class ChangeCommand extends GatewayCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A change goes on without its command, which gives up after so long without a reply. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(5);

  @Option(names = "--dry-run", description = "Run every check, but change nothing.")
  protected boolean dryRun;

  @Option(
      names = "--expect-epoch",
      paramLabel = "E",
      description = "Refuse unless the cluster is at this epoch.")
  private @Nullable Long expectedEpoch;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repeated command with the same key takes effect once. Default: random.")
  private String idempotencyKey = UUID.randomUUID().toString();

  protected final JsonNode sendChange(String path, Object body) {
    return sendChange(path, body, null);
  }

  /** Sends a change that may wait for {@code timeout}, or for the default if that is null. */
  protected final JsonNode sendChange(String path, Object body, @Nullable Duration timeout) {
    String query =
        "?dry_run=" + dryRun + (expectedEpoch == null ? "" : "&expect_epoch=" + expectedEpoch);
    if (timeout != null) {
      query += "&timeout=" + Durations.format(timeout);
      getGateway().extendReadTimeout(timeout);
    }
    try {
      return getGateway().post(path + query, body, idempotencyKey);
    } catch (GenlockException error) {
      throw dryRun ? error : addRetryHint(error, idempotencyKey);
    }
  }

  /** Names {@code idempotencyKey} if {@code error} leaves the outcome unknown. */
  public static GenlockException addRetryHint(GenlockException error, String idempotencyKey) {
    if (ExitCodes.fromErrorCode(error.getCode()) != ExitCodes.UNAVAILABLE
        || error.getCause() instanceof ConnectException) {
      return error;
    }
    return new GenlockException(
        error.getCode(),
        error.getMessage()
            + "\nThe change may have been applied. To retry safely, add --idempotency-key "
            + idempotencyKey);
  }

  /** Fetches {@code path} until {@code isFinal}. {@code outageContext} starts a timeout's error. */
  protected final JsonNode pollUntil(String path, Predicate<JsonNode> isFinal, String outageContext)
      throws InterruptedException {
    return pollUntil(path, POLL_INTERVAL, isFinal, outageContext);
  }

  protected final JsonNode pollUntil(
      String path, Duration interval, Predicate<JsonNode> isFinal, String outageContext)
      throws InterruptedException {
    long lastReplyNanos = System.nanoTime();
    while (true) {
      try {
        JsonNode reply = getGateway().get(path);
        lastReplyNanos = System.nanoTime();
        if (isFinal.test(reply)) {
          return reply;
        }
      } catch (GenlockException error) {
        if (!error.getCode().isRetryable()) {
          throw error;
        }
        if (System.nanoTime() - lastReplyNanos > OUTAGE_TIMEOUT.toNanos()) {
          throw error.withContext(outageContext);
        }
      }
      Thread.sleep(interval);
    }
  }

  /** Sends a change whose reply is only an epoch. {@code description} starts the text output. */
  protected final void runChange(String path, Object body, String description) {
    printReply(
        sendChange(path, body),
        EpochReply.class,
        reply -> formatOutcome(description, reply.epoch()) + formatWarnings(reply.warnings()));
  }

  protected static String formatWarnings(@Nullable List<String> warnings) {
    return warnings == null
        ? ""
        : warnings.stream().map(warning -> "\nWarning: " + warning).collect(Collectors.joining());
  }

  protected final String formatOutcome(String description, long epoch) {
    return dryRun
        ? "%s: would succeed at epoch %d. Nothing was changed.".formatted(description, epoch)
        : "%s: done at epoch %d.".formatted(description, epoch);
  }
}
