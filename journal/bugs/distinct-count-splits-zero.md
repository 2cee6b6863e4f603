# `distinct_count` and `top_k` took 0.0 and -0.0 for two values

**Found by** an independent test of aggregates.

**Symptom.** Rounded delays of -0.3 and 0.2 counted as two values, and the most frequent value was wrong.

**Cause.** The counted states identify a float by its bits.

**Fix.** From dialect 5 on, the four functions over distinct values add 0.0 to a float input. Other features add -0.0, which changes nothing and needs no branch.

**Test.** `SignedZeroTest`.

**Cost.** An unchanged file with such a feature creates a generation, unless it states `dialect: 4`. Clients of 0.4.0 refuse a manifest with dialect 5.
