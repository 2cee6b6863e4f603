package dev.genlock.protocol.admin;

import java.util.List;

/**
 * A sealed load.
 *
 * @param progress false if it held only old data, so that it does not end a lag
 * @param warnings the gaps and lags that remain
 */
public record SealLoadReply(long epoch, boolean progress, List<String> warnings) {}
