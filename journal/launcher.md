# The launch script and the local cluster

## Rebuilding under running nodes

`./genlock` rebuilds when the sources change, while a cluster from an earlier build may still run. A JVM opens jars and loads
classes lazily, so running from `target/` would let a rebuild change a node's code under it. Each build therefore goes into its own
directory, named by a checksum of the sources. The checksum covers contents, not modification times, so a copied checkout keeps
its build. Three `./genlock` commands started together after a source change ran one build, and all three succeeded in 11.8 s.

## Start time

`./genlock status` against a closed port, on a shared 32-core machine, three runs each:

| Variant | Seconds |
|---|---|
| First-tier compiler, serial collector | 0.96, 0.90, 0.89 |
| The same with a class-data archive made at build time | 0.63, 0.59, 0.55 |

The archive is kept. It is written once under the build lock, not by `-XX:+AutoCreateSharedArchive`, so that concurrent commands
never write it.

## Recognizing a node's process

A pid alone can be reused, and `cluster down` would then signal another process. The process start time was the first idea. It
was rejected untested, because Linux derives it from the boot time, which moves when the wall clock is stepped, and fault tests
step clocks. Each launch instead puts a random marker on the JVM's command line and in the pid file.

## The Maven wrapper

The stock wrapper downloads Maven from a URL fixed in the repository, which ignores a user's mirror settings, and it runs on
the default JDK, which may not be 25. `./mvnw` selects JDK 25 and lets the installed Maven fetch the pinned version. The cost
is that some Maven must be installed.

## Not measured

The memory split and the choice of collector per role (`NodeResources`) are estimates.
