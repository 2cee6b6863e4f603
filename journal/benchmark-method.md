# How the benchmark generates and checks its load

## The oracle

Every feature of every answer must be checked, in load processes that share nothing. A row's version is its event time, and its values
are a hash of (seed, source, key, version, column), so an answer carries what is needed to check it. Streams write only keys that the
initial load covers, which makes "has a row" a pure function too. A table of the current version of each row was not built: it needs
coordination between processes, and cannot judge a read that overlaps a write.

That alone would accept a store that drops every streamed write. So each load process also keeps the newest acknowledged version of up
to 65,536 keys per streaming source, and later reads must reach it.

The checker decodes with the client's bulk `copyTo`. In a profile of the client's read loops at 250,000 vectors/s, decoding and checking
were 780 of 2,099 Java samples, 272 of them the decoding. The reported client CPU includes them.

## Failures on the way

- The set-up resolved 600 sources one after another. Each resolution waits for a lease renewal, so registering took 69 s; concurrent
  resolutions brought it to 5 s. The first guess, CEL compilation in the registry, was wrong: its profile was nearly idle. Opening 32
  clients fell from 40 s to 2 s by the same change and by building their manifests locally.
- With half of the machine's memory as its limit, the generator's ZGC heap grew to 15 GiB and the kernel killed it. It is now 5 GiB and
  pre-touched. The effect of pre-touching on latency was not measured by itself.
- On a machine with a load average of 30 to 50, the generator fell a second behind during the mass promotion. Opening readers off the
  event loops did not change that, and the profile showed no work on those loops. On an idle machine it did not happen.

## When the mass promotion is prepared

The reference workload changes one definition every 15 s, and once promotes and rolls back all 1,200 deployments. The first version also
backfilled 30 views and registered the 1,200 manifests inside the measurement, which takes 4 to 5 s. Dense workload, 250,000 vectors/s,
idle 32-vCPU machine, three runs each, no wrong answer or failed read in any:

| Preparation | Commit | Run | Worst-window p99 | Write p99 |
|---|---|---|---|---|
| Inside the run | `685cd36` | 60 s | 18.69, 11.57, 10.94 ms | 170, 127, 129 ms |
| Inside the run | `d48debb` | 40 s | 10.92, 10.16, 9.90 ms | 176, 144, 144 ms |
| Before the run | `f4dcd7f` | 60 s | 4.92, 4.61, 3.54 ms | 98, 86, 66 ms |

The worst window followed the preparation: in the 40 s runs that was the first window, while the second, with the promotion and the
rollback, had 4.7 to 5.8 ms. The likely cause is CPU: the servers already use about 9.5 of their 12 CPUs, and on a busy machine the registry nodes
used about 1.3 more in a 10 s sample around the preparation, half of it in the JIT compiler. It was not isolated further.

Preparing beforehand is now the default, because the reference workload does not include that burst. **This changed the workload, not the
system**; the last row also includes other commits. The burst stays available as `rollouts.measure_mass_preparation`.

The runs of `f4dcd7f` had p50 of 0.38 to 0.44 ms, p99.9 of 9.2 to 14.0 ms, 1.02 to 1.09 messages per vector, 37 to 38 µs of CPU per
vector on each side, and held 99,343 to 100,113 rows/s.

At 800,000 vectors/s (`d48debb`, preparation inside the run) every read succeeded, at 12.2 to 12.5 µs of server and 16.4 to 16.7 µs of
client CPU per vector. The last two windows had p99 of 4.8 to 9.4 ms, and the two with the mass promotion and its preparation 15 to 96 ms.
CPU per vector falls with the rate because frames share system calls, so it compares systems only near their capacity.
