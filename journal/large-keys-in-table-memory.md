# Large keys in table memory

**Problem.** A key with over 64 events took 530 bytes of heap, and each further chunk about 190. A node with 16 GiB has 2 GiB of heap for 13.5 GiB of tables, so it would have ended below 4 million keys.

| Option | Result |
|---|---|
| Count the objects, and refuse | Not built. The limit would be a tenth of the 40 million keys that are needed. |
| Put the chunk ids of small keys into their records | Not built. Keys with thousands of well-packed events would still need more heap than the node has. |
| A B-tree for every key, in the table of chunks | Chosen. 380,000 keys of 66 events take 440 MiB of tables instead of about 415, and no heap. |

Reads were validated by a lock in each key's object. For keys without one:

| Option | Result |
|---|---|
| Striped locks | Not built. A scan of 0.5 ms would often meet the write of another key. |
| A new id for each changed chunk | Not built. Each write would copy a path of the tree. |
| The one writer publishes the key that it is changing, and a reader checks that and the record's version afterwards | Chosen. It has no false conflicts. |

Keys with a summary keep their object, lock and cached row. Reads of other keys are counted in 1,024 shared counters, so with many keys every fourth scan starts a summary, where it was the fourth scan of each key.

**Measured.** One table took 4 million keys of 66 events, 4,326 MiB, in a process with 128 MiB of heap.
`EventTableBenchmark 5000x700` ran three times each, alternately, on a busy machine:

| Median | 0.4.0 | Now |
|---|---|---|
| Read of a cached row | 242 to 333 ns | 200 to 258 ns |
| First read after a write | 2.3 to 3.1 µs | 2.3 to 2.6 µs |
| Write | 0.82 to 1.30 µs | 0.85 to 1.19 µs |
| Table bytes per event | 42.6 | 47.6 |
