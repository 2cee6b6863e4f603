# Off-heap row tables

## Problem

Every served value is one lookup in a table far larger than the CPU cache, while one thread
overwrites rows and grows the table. All figures are CPU ns per row for 20M rows of 8 + 76 bytes with
uniform keys (`TableBenchmark`), on a 32-core EPYC VM at load average 10 to 50. Other jobs moved them
by up to 2x, so only comparisons within one run or one round mean much.

## Roofline

A C loop over 2 GiB of huge pages took 339 ns per dependent load, 24 ns per independent load, and
65 ns per independent 88-byte record. A lookup in a cached table took 53 ns. So a slot and a record
should cost about 140 ns if their misses overlap, and over 700 ns if they do not.

## Overlapping the misses

| Six rounds in two runs | ns per lookup |
|---|---|
| No prefetch | 495, 617, 268, 475, 669, 460 |
| `touchSlot` over 32 keys, then `touchRow` | 410, 347, 266, 464, 461, 408 |
| `RowPrefetcher`: compute all addresses, then load them in a tight loop | 216, 211, 133, 334, 226, 179 |

The guess that any loop of independent loads overlaps was wrong. Each touch call also hashes, reads
the directory and checks bounds, so few fit in the reorder buffer. The tight loop halves the cost.

## Inline rows against pointers

A throwaway read-only prototype kept fixed-size rows in the slots, each with a version for a seqlock,
and prefetched in the same way. Three alternating rounds, last of three passes:

| Layout | ns per lookup | Bytes beyond key and row |
|---|---|---|
| Inline, 60% full | 200, 96, 170 | 62 |
| Inline, 85% full | 185, 115, 219 | 19 |
| Slot and pointer | 142, 236, 264 | 17.4 |

Inline rows were faster in two rounds of three, by about 50 to 140 ns. Pointers stay: an inline table
is 85% full only just before it grows, moves whole rows when it does, needs pointers anyway for
strings and lists, and makes a reader spin while a descheduled writer is inside a row.

## Growth

Extendible hashing splits one 64 KiB segment at a time. A slot holds 28 bits of the seeded hash, so a
split reads no record, and a scan cursor is just a hash value, which survives any growth. The other
36 bits address a record, which requires one reserved address range for the process.

## Pages

- Huge pages on against off: lookups took 142, 236, 264 against 190, 483, 231 ns, which is noisy. The C
  loop is clearer: 339 against 577 ns dependent, and 24 against 47 ns independent. They stay on.
- On this VM the first touch of a 2 MiB page cost up to 8 ms. A thread now faults in up to 64 MiB ahead
  of the writer. Recovery of 50M rows went from 46.2 and 40.8 s to 27.4 and 30.0 s.
- Every run had one insert batch of 110 to 230 ms. Page faults and then `mprotect` were blamed, and
  changing either left it in place. It was the first write linking the native calls, which now happens
  at start. The slowest batch is then 7, 23 and 15 ms at load average 40, still above the aim of 2 ms;
  descheduling and faults of a writer that outruns the page thread were not told apart.
- Freeing a dropped 2 GB table took 121 calls of `reclaim`, the slowest 2.0 to 2.6 ms.
