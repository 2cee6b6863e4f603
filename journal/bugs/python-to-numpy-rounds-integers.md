# `to_numpy` rounded integers above 2^53

**Found by** a review of the limits that the manual admitted.

**Symptom.** The int64 value 9007199254740993 became 9007199254740992.

**Cause.** The default matrix is float64.

**Fix.** Without `dtype`, an integer that float64 cannot hold is refused, with the remedies. An explicit `dtype` rounds, as NumPy does.

**Test.** `test_default_matrix_holds_a_large_integer_exactly_or_is_refused`.

**Cost.** One pass over the int64 values of a batch, not measured. A model server whose features have such values must pass `dtype`.
