# The restart of all nodes

## Problem

After all nodes restarted with 5M rows in 600 views, reads returned after 15 to 39 s. The target is 10 s.

## Profile

Three registry nodes, three store nodes that each hold every row (770 MB on disk) and a gateway, on 11 CPUs that other jobs shared (load average about 50 on 32). From `kill -9`, `cluster up` took 19.2 s
and 115 s of CPU, so it was bound by CPU. The steps are those of one store; the CPU times are of its threads.

| Step | Ends after | CPU |
|---|---|---|
| JVM, command line and ports | 5.3 s | 2.4 s, of which three quarters build picocli's model of every subcommand |
| Checkpoints and log, beside the warm-up | 13.8 s | 4.2 s, mostly inserts; 9 s in the JIT compilers over the whole start |
| Meanwhile the registry starts Ratis, elects and replays its log | 11.0 s | 10 to 12 s per node, of which 2.7 s are the replay |
| The image arrives, and 600 views compile | 17.9 s | 1.7 s or more on one thread, in CEL's parser and checker |
| Cold recovery and the launcher's check | 19.2 s | |

The warm-up answered one read: loading CEL had used up its 3 s.

## Attempts

| Change | Result | Kept |
|---|---|---|
| Build only the subcommand that was named | `genlock server --help` takes 2.0 instead of 3.4 s of CPU (two runs against three). Every other command gains too. | Yes |
| Compile the first image's views on every processor | No gain on shared CPUs: 4.1 s before and after | Yes, for machines with idle processors |
| A class-data archive of the 15,500 classes that the nodes load | 15.7 instead of 19.2 s, and 89 instead of 115 s of CPU (one run each) | No. It has 118 MB, takes 20 s to build, and fits one JDK and one pointer size, so a release cannot ship it. |

With both kept changes, `bench --fault restart_all` on an idle 32-core machine, with 6 stores, 5M rows and clients that offered 700,000 vectors/s, took **15.1 s** (one run), so the target is missed.
Five runs on a contended host took 19 to 26 s, with and without the changes.

Not tried: loading shards in parallel, which needs a table memory with several writers; and compiling the views from a copy on disk while the rows load, which would double the encoding that each definition change costs every store.
