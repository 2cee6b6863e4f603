# NaN in an undeclared JSON field rejects a valid record

**Found by** an independent tester, as a lead from the code. A unit test reproduced it.

**Symptom.** A JSON record with `NaN` or `Infinity` without quotes, as Python writes them, was rejected even if the source did not declare that field.

**Cause.** The whole value was parsed strictly before its fields were selected.

**Fix.** `JsonFieldReader` skips undeclared values. In a declared field these tokens are still rejected, because pandas means null by them. So are duplicate names in any object.

**Test.** `RecordParserTest.nonFiniteJsonNumberIsRejectedOnlyInADeclaredField`, with and without a schema id. `1e999` in an undeclared field was accepted already.
