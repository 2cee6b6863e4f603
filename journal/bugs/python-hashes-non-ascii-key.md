# Python hashed idempotency keys that other interfaces accept

**Found by** an independent tester of the fix of `python-key-unknown-to-other-interfaces`.

**Symptom.** Python wrote a row with the key `münchen-1`, or one with a trailing space. A repeat by `genlock push` or HTTP undid a later write.
So did the repeat of a split write whose first part had `_created_time` in every row.

**Cause.** Python hashed a key that gRPC metadata cannot hold, whereas HTTP trims it or passes its bytes on. A split write gave the unhashed key to its first part, for which the gateway records no key if no row lacks a created time.

**Fix.** Python refuses such a key with `INVALID_ARGUMENT`. So do its rollouts, rollbacks and erasures, which did not encode a key as the command line does. The unhashed key goes to the first part that the gateway records.

**Cost.** A program of 0.2.0 that passes such a key to those calls must change it.

**Test.** `test_key_that_a_header_alters_is_refused`, `test_split_write_records_its_key_if_the_first_part_needs_none`.
