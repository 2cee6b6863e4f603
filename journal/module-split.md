# Separating the product from its test tools

## Problem

`harness` was 23% of the main code, and the product depended on it: the certificate authority and the sizing of production servers lived there.
Every server had the simulator, a Valkey client and the microbenchmarks on its class path. The end-to-end tests ran one class at a time for 18 minutes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who depends on whom | `harness` depends on `cli`, and adds `bench`, `verify` and `demo` as services. `server` runs without the `tools` directory. | Commands in `cli` that call the harness: the dependency that was to go. A second executable: it changes documented commands. |
| The end-to-end tests | A last module, `e2e`, because they use both | Leaving them in `cli` makes a cycle between Maven modules. |
| The name of the load-test module | `harness`, so that the documented paths `harness/workloads/*.yaml` keep working | `loadtest` |
| The Valkey peer | Stays in the release, because `bench --peer valkey` is documented and lets users repeat the comparison | Moving it to `benchmarks` |

The move exposed that the Kafka broker of the tests had chosen the release's Jackson 2 version. It is pinned now.

## Parallel end-to-end tests

Four classes run at once on 32 cores. A random search for free ports leaves a window between the search and the nodes' start. With 50 clusters per run,
that was estimated to fail one run in five, so a process now holds one port of each range until it exits.

The check of package cycles exempts the client's root package. Its documented API has both the entry points and the value types that the inner packages use,
and moving either breaks every user's imports.
