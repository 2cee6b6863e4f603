# Python read a column of missing lists as one shared list of NaNs

**Found by** an independent test of the Python client.

**Symptom.** `size(request.prices)` was the number of entities, if no entity of a dict had a list.

**Cause.** A sequence of scalars was one list, and pandas writes a missing list as NaN.

**Fix.** A sequence of only NaNs is refused if it could be a column. Taking it for nulls would be wrong for a real list of NaNs.

**Test.** `test_python_refuses_nans_that_may_be_one_list_or_missing_lists`.

**Cost.** Such callers pass a DataFrame, `None` or `request=`.
