# A failed Python write named no idempotency key

The manual told callers to repeat a write with the key that its error names, but only a correction gets a key by default.

A random key for every write would cost a commit in the registry each, and a stream of small writes would reach the limit on keys.
A key that the first attempt never sent would not protect the repeat. So the manual was wrong, and the error now says what a repeat without a key does, and how to avoid it.
