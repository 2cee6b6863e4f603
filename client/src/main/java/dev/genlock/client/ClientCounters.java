package dev.genlock.client;

/**
 * Totals since the client was created. Off the client's loop they may be slightly out of date.
 *
 * @param readCount the read calls that succeeded
 * @param vectorCount the vectors that those calls returned
 * @param readRowCount their rows: one for each view and distinct key
 * @param staleRowCount the rows among those that were STALE
 * @param readMessageCount the read frames sent, hedges and retries included
 * @param writtenRowCount the rows of the write calls that succeeded
 * @param writeMessageCount the write messages sent, retries included
 */
public record ClientCounters(
    long readCount,
    long vectorCount,
    long readRowCount,
    long staleRowCount,
    long readMessageCount,
    long hedgeCount,
    long readRetryCount,
    long readFailureCount,
    long writtenRowCount,
    long writeMessageCount,
    long writeRetryCount) {}
