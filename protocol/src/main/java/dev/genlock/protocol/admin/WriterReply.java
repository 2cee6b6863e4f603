package dev.genlock.protocol.admin;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An open writer session.
 *
 * @param epoch the epoch that writes must name, so that their shard knows {@code token}
 * @param positions where the previous session's last checkpoint left each partition
 */
public record WriterReply(
    long epoch, long token, Map<String, Long> positions, @Nullable Instant watermark) {}
