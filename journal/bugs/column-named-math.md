# A null in a column named `math` made `math.*` features NULL

**Found by** an independent tester of the clients.

**Symptom.** `math.sqrt(double(physics))` was NULL when the unrelated column `math` was null.

**Cause.** `NullRewriter` took the namespace of a function for a required column.

**Fix.** Dialect 3 skips the namespace.

**Test.** `ColumnNameTest.namespaceOfAFunctionIsNotAColumn`.

**Cost.** Existing generations keep their values. `plan` names each affected feature, and `apply` makes a new generation for it. That needs cluster version 3, because 0.2.0 cannot compile the dialect.
