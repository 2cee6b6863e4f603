# One conversion of values

## Problem

Files, JSON requests, keys and Python each had rules of their own. Arrow inferred a column's type from its first value and cut later times to midnight. Its cast from decimal made
19.99 into 19.990000000000002. JSON read `1e999` as infinity, and `-0` as 0 where CSV read -0.0. `push` lost the sign of -0.0.

## Design

`NumberText` parses every number's text, `ValueText` the text of other types, and `ValueCoercion` converts. Python only changes representation, and sends decimals as text.
`python/tests/test_conversions.py` compares all interfaces with a specification in exact arithmetic.

- **float32 from text** is rounded through float64. Direct rounding is nearer in rare cases, but Python sends the same number as a float64, and the two would then differ.
- **Parsing JSON numbers as `BigDecimal`** loses the sign of zero. Only a number that looks like an integer or overflows is checked as one.
- **0 and 1 as bools** were first added to `ValueCoercion.coerce`. That was wrong: it also converts the results of expressions, so `dyn(1)` would have stopped being an error in
  existing generations. The rule now applies to written values only.

## Parquet

DuckDB 1.5.6 reads a decimal of over 38 digits as a double, rounds UTC nanoseconds towards 1970 inside its reader, renames a column `A` to `A_1` beside `a`, and drops Arrow's duration
unit. No option of `read_parquet` changed these. Refusing the first two was the cheap option. Instead the footer is read with Parquet's own structures, and such a file is read from a copy whose
footer lacks the annotation. Statistics spare the copy for nanoseconds after 1970, which pandas often writes. Durations are refused, since a column's `unit` is free text.

## Feast

Its Python client infers types from JSON, and no one form suits all callers.

| NaN as | Python client 0.59 | Other callers |
|---|---|---|
| `"NaN"`, as Feast's current server | The string; an error in a list | As documented |
| `null`, as its server 0.59 | `None`, also for infinity; an error in a list | A changed value |
| `NaN` | The same as from its SQLite store | Invalid JSON |

So the form follows the `User-Agent`. Feast's server changed bytes from text to Base64 in 0.64, the version whose client began to send `include_feature_view_version_metadata`.
