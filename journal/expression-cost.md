# Bounding the cost of expressions

The problem: one 40 KB column value, used as a pattern, overflowed the stack of two store nodes. Reading the libraries showed more of the kind:

| Input | Effect |
|---|---|
| `((a{1000}){1000}){1000}` | RE2/J builds 10^9 instructions before their number can be checked |
| `(?i)` with U+1C80 to U+1C88, also within a range | RE2/J's case folding never ends. Folding every code point found exactly these nine. |
| `contains`, `indexOf` or `split` of two long columns; `duration` of long text | Quadratic time |
| `split('')` of 1 MB; `map` to a long literal | 56 MB; 150 MB and more |
| Errors that `\|\|` absorbs, in a loop | Microseconds each, 3 million times |
| `[1].map(x, {x: x})`, repeated | The type checker doubles a type at each step, before the loop rules ran |
| 2,048 features of 2,000 nodes | 4 million nodes to check and to hold |

A timeout was rejected, because replicas and training sets would disagree. A static bound was rejected, because at 1 MiB per column it refuses ordinary
expressions. The runtime's listener sees every node's value, so `CostMeter` counts steps and live bytes from those.

- **One limit per feature** would allow 2,048 times that for a row. **A pool used in feature order** was built first, but a training set omits the columns of
  unselected features, so it would compute a value where the store had run out. Features get **equal shares**, in two groups, so that many trivial features
  do not shrink the share of one that reads long text.
- **Cumulative bytes** would fail `v[0] + v[1] + ...` on an embedding, so a value's bytes are released when its parent has run.
- **Decoding each column once** was rejected: the library finds a list equal to itself, so `v == v` would change for a list with NaN.
- **Compiled patterns** were held by each program, without a bound. They are now in one cache of bounded weight.

The limits also apply to dialect 1, so a feature whose worst case exceeds its share, which an earlier version computed, is now `TRANSFORM_ERROR`.

The primitive closures used to hand every failing row to the interpreter. They now absorb errors themselves, so arithmetic holds no CEL program,
and its cost does not depend on the row.

On a shared machine with 128 MiB of heap, the slowest case of `CostLimitTest`, the absorbed errors, took 1.4 s including compilation.

One run of a throwaway loop on a busy machine, best of three passes, with 128 MiB of heap and ZGC:

| Row | Time |
|---|---|
| 2,048 loops that all use up their share | 2.7 s |
| `\pL{990}0` on 65,000 characters, just within the limit | 1.3 s |
| 10 features of `math.log(x) > 1.0` | 2.2 µs, against 1.1 µs before |
| `map` over 128 floats | 48 µs, against 19 µs before |
| 5 keyword patterns on 440 characters | 281 µs, against 263 µs before |

The earlier build ran with the default collector, so part of each difference is not the meter's. Compiling a view at the limit on nodes took 1 to 4 s.
