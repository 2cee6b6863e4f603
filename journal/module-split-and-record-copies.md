# Packages, record copies and the quick tests of 0.4.0

## Packages

`store/materialization` had 50 classes in one package. It now has seven subpackages without a cycle. The split made about 250 classes and members public, which is its cost.
Five packages by feature alone would have formed cycles, because every task needs the row merger and the generation index; those became `row` and `generation`.
The stores' `-XX:CompileCommand` patterns name classes as text. One wildcard would have lost a moved class silently: `CompilerOptionsTest` only shows that a pattern matches some method.

Record components and enum constants are stored by name, so `SavedReply.concernsNodes` and `NodeStatus.Shard.lacksSources` keep their names. So do `--vouch-for-disk` and `genlock.ingest.predating.records`.

## Record copies

| Option | Result |
|---|---|
| Hand-written `with` methods | Each repeats all components, and two adjacent arguments of one type can be swapped unnoticed |
| `@RecordBuilder` on each record | The library's annotation would be needed to compile one file, as `tools/check-mutations` does |
| `@Copyable`, a template of it in `core` (chosen) | The options stand once, and nothing is added at run time |

With `inheritComponentAnnotations = false` the generated methods lost `@Nullable`, so that option stays on.
A hand-written method must not overload a generated one: `withExpiredBeforeMicros(long)` took a maximum, and the generated one with a `Long` does not. Three such methods were renamed.
Records with five or six components and one short copy keep it.

## Duplicates

The blocking Python client repeated each signature of the asyncio one. It now wraps them with a `ParamSpec`, which keeps the types for mypy and the docstrings for `help`.
The streams of `DeltaFileIo` and `IcebergFileIo` stay: each must extend its library's abstract class, and both only delegate to `SeekableInput`.
The other exact pairs in main sources are nearly all parameter lists.

Error Prone's `InlineFormatString` is off, because it would put YAML templates into expressions. Every other warning fails the build.

## Expected failures

The seven expected failures in the simulator are scripts on seed 1. Each also failed with an `AssertionError` on seeds 2 to 5.

## Lines of the gate, Kafka ordering and corrections

The aim was 4,000 fewer lines. It is missed. These are all lines of main Java files, comments included, in whole files:

| Area | Files | 0.3.0 | 0.4.0 |
|---|---|---:|---:|
| Gate | `catalog/continuity`, the registry's gates, writer managers and comparison planning, the store's comparison and its messages | 6,146 | 3,402 |
| Kafka | `ingest/kafka`, `CreatedTimeBase`, `StreamOrigin` | 3,773 | 3,836 |
| Corrections and row order | The correction classes of the client, registry and training, `WriteLedger`, trailers, `RowPosition`, `RowTies`, `RowMerger` and its parts | 1,439 | 1,495 |
| Conversion of their old data | Four migration classes, `LegacyTrailer`, `LegacyCorrections` | 0 | 788 |
| Total | | 11,358 | 9,521 |

The Kafka package now also has change streams, events and parallel decoding, which this count does not separate.

## The quick tests

`scripts/test.sh --quick` took 201 s on 22 cores, from an empty build directory and beside a fault test on the other ten. The target is 180 s.
