package dev.genlock.client.overload;

/** What a client does with its reads, given the recent signs of overload. */
public enum LoadState {
  /** Every read is sent at once. */
  NORMAL,
  /** Reads above the congestion window wait in the client, and optional messages are not sent. */
  LIMITED,
  /** The overload has lasted, or nodes refuse reads. The excess fails without being sent. */
  SHEDDING
}
