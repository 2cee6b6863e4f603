# A string as `null_values` made each character a null marker

**Found by** an independent tester of file input and training sets.

**Symptom.** With `"-999"`, the value 9 was NULL and -999 was PRESENT.

**Cause.** The argument was iterated.

**Fix.** A string is one marker.

**Test.** `test_string_is_one_null_value`.

**Cost.** None.
