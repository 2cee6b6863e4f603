# A missing map key gave `NULL` after the expression had passed over a null

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** The feature was `NULL` instead of `TRANSFORM_ERROR`.

**Cause.** CEL gives a missing key and an absent variable the same error code and exception class.

**Fix.** From dialect 5 on, the evaluator tells them apart by the library's message. Only an expression with a map, an index and `&&` or `||` over an optional column gets that dialect.

**Test.** `DialectTest.missingMapKeyAfterANullIsAnErrorFromDialect5On`, which also fails if the library changes that message.

**Cost.** An unchanged file with such a feature creates a generation, unless it states `dialect: 4`.

**Operand order.** A later test reported that `n > 0 || {'a': 1}[s] > 0` is `NULL` for a null `n` and a missing key, but an error when reversed. If neither operand decides, CEL reports the left one's failure, and a division by zero or a bad list index behaves alike (`DialectTest.leftOperandDecidesBetweenANullAndAnError`).
This stays. Changing it for maps alone would make them an exception again, and changing it for all errors would give many unchanged files a new generation.
