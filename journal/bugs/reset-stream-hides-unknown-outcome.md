# A Python change whose stream was reset failed as `INTERNAL`

**Found by** a comparison of the Python client with gRPC's protocol specification.

**Symptom.** By the specification, a stream that a proxy resets ends as `INTERNAL`. The client reported that code, which is not retryable, although the change may have been applied. It was not run with a proxy.

**Cause.** Only the statuses of lost connections and timeouts counted as an unknown outcome.

**Fix.** Every failure of a change that lacks the gateway's error code is `OUTCOME_UNKNOWN`, unless it is a refusal of the token or the size.

**Test.** `test_change_whose_stream_was_reset_has_an_unknown_outcome`.

**Cost.** None.
