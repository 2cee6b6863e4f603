# Expression dialects

The problem: the CEL library gave wrong values. `math.least(NaN, 100.0)` was 100.0, `NaN > 5u` was true, `math.trunc(9.2e19)` was 9.2e18 and
`double('5d')` was 5.0. Correcting them in place would change stored generations and the training sets built from shipped manifests. A library
upgrade could do the same unnoticed, because the test had 62 golden values.

| Question | Rejected | Chosen |
|---|---|---|
| What carries the dialect | The view: `plan` could not name the feature, and a manifest that accepts two generations could not tell whether its own features differ | Each feature of a generation |
| What is stored for a new feature | Always 2: every unchanged view would be backfilled again, or else have one fingerprint in an upgraded cluster and another in a new one, where its shipped manifests would not work | The earliest dialect that gives the same values as the latest |
| An unchanged definition whose values can differ | Keeping its generation: the same file would mean different things in two clusters, and the wrong values would stay | A new generation, with the reason in `plan`; `dialect: 1` keeps the old one |
| How "can differ" is decided | Function names in the text: `x > 5` and `math.least(count, 9)` would count | Operand types from the checker. A correction is bound only to those call sites, so without one the two programs are identical. |

The corrections came from reading cel-java's runtime and the specification, and then running about 490 boundary expressions through the released
build. Its results are the first column of `golden-values.txt`. Beyond the four known faults this found: string order by UTF-16 unit, the greatest int
against the same uint, `NaN in [NaN]`, `math.round` failing from 2^63, non-ASCII digits in `int`, `getMinutes` of -59.5 s being -1, a failure for
`duration('1s') - duration('1500ms')`, `''.indexOf('a')` failing, and `split` with a negative limit dropping a part.

Wrong guesses: the source that I could read was older than 0.15.0. From it I expected `int(-2^63)` to succeed, `getSeconds` to round down, and
patterns to be compiled for each row. The comparison with the released build showed all three. `math.greatest` already propagated NaN; the fault in
`math.greatest(x, 0) > 5` was the comparison of its dynamic result.

The analysis is conservative. `math.round(x)` needs dialect 2 although only -0.0 and values from 2^63 differ. Every `apply` now type-checks
unchanged views as well, because their fingerprint depends on the result.
