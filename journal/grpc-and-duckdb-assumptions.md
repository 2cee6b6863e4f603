# What the code assumes of gRPC and DuckDB

gRPC was compared with `doc/PROTOCOL-HTTP2.md` of grpc/grpc. DuckDB 1.5.6 was only tried; its source was not read.

| Assumption | Result |
|---|---|
| A change without a reply ends as `UNAVAILABLE`, `CANCELLED` or `DEADLINE_EXCEEDED` | [Wrong](bugs/reset-stream-hides-unknown-outcome.md) |
| gRPC never repeats a call that may have started | Agrees; no retry policy is set |
| `grpc-message` may hold printable ASCII except `%` unescaped | Agrees |
| An error fits into 8 KiB of trailers | No check enforces it. With 500 missing or unknown columns and a name of 20,000 characters, the longest message had 210 characters. |
| DuckDB reads a path whose `*`, `?` and `[` are in brackets as that one file | Not if the name also has a backslash. `load` then refuses the Parquet file, with its name. |
