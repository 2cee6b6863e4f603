# A null in a column named `type` became a value

**Found by** an independent tester of the clients.

**Symptom.** `active && type != 'car'` was PRESENT and true for a null `type`, as for nine other names.

**Cause.** A null column has no value in the CEL activation, so the runtime fell back to the built-in type of that name.

**Fix.** Dialect 3 renames such a column to an identifier that no type has. An expression that always reads the column keeps its earlier dialect, as the null was caught before evaluation.

**Test.** `ColumnNameTest`, which compares 19 names with a neutral one.

**Cost.** Existing generations keep their values. `plan` names each affected feature, and `apply` makes a new generation for it. That needs cluster version 3, because 0.2.0 cannot compile the dialect.
