# Evaluating transforms

Every source write and every backfilled row computes one row per maintained generation, on the shard's protocol thread. The goals were well under
1 µs for 10 features, and a few seconds to compile 600 views when a node starts.

The figures come from a throwaway loop, not JMH, on a shared 32-core machine: 10 numeric features, 3% nulls, 4,096 distinct rows, the last three of four passes of
1,000,000 rows. Each range covers all runs of that version, of which there was only one for the CEL runtime.

| Features | CEL planner runtime | With primitive closures |
|---|---|---|
| Copied columns (no CEL in either) | 99 to 102 ns | 86 to 125 ns |
| `x * 3.0 + 1.5` | 1,403 to 1,926 ns | 337 to 433 ns |
| `x == null \|\| x < 3 ? 0.0 : x` | 2,491 to 3,312 ns | 544 to 749 ns |

**CEL alone missed the goal.** At 17M to 22M evaluations/s, ten features should have taken about 500 ns. With column lookup, boxing and result
checks they took three times that.

**Chosen: closures over primitives for arithmetic, comparisons and conditionals**, built from CEL's checked syntax tree. A second implementation could
disagree with the first, so the closures handle only evaluations that succeed, and pass a row with an overflow, a zero divisor or a null read back to
CEL. `PrimitiveCompilerTest` compares the two on 1,000 random expressions with boundary values. Generating bytecode was not tried.
They have since stopped passing rows back; see [expression-cost.md](expression-cost.md).

**Mixed comparisons.** The third case first stayed at about 1,700 ns, because `x < 3` compares a double with an int and still ran in CEL. CEL's source
showed that it orders such operands with `Double.compare`, so `NaN > 5` and `-0.0 < 0` were true. The int is now converted first, which fixes
both results and lets the closures handle it.

**Compilation.** 600 views of 10 distinct expressions took 9.0 s, because the type checker rebuilds its table of standard functions for each
expression. Declaring only the functions that an expression calls brought it to 2.5 to 2.8 s, of which about 1 s is the first view's class loading.

**Nulls.** Passing CEL a null makes `x == 5.0` false, which turns a missing input into a value. Returning null whenever any named column is null breaks
`open ? a : b`. So `x == null` is rewritten to a variable of its own, and any other read of a null fails and is reported as `NULL`. One imprecision remains:
an expression that reads a null, survives it through `&&` or `||`, and then fails for another reason gives `NULL` and not `TRANSFORM_ERROR`.

**Cost.** The runtime's iteration limit does not bound `xs.map(x, x + x).map(x, x + x)...`, which doubles at each step. Loop bodies therefore
cannot concatenate, and reads of variable-length columns count against a budget.

The closures have since become an opcode loop, which also runs on reads; see [read-time-evaluation.md](read-time-evaluation.md).
