# The run on 1,000 machines

## The question

[151 machines](delayed-replicas-on-small-machines.md) gave each store and client its full load, and processes on one machine cover the protocols' rules. Neither shows what grows with the number of machines:

1. Can 12 voters feed over 200 delayed replicas with 100,000 rows/s, with write p99 below 1 s?
2. With 3,000 client processes and 250,000 vectors/s, what is read p99 beside the echo, and where does the time of the slowest 1% go?
3. How long do a mass promotion and a revoking rollback take to reach half, 90% and all of the processes, and does the fence hold?
4. Do the promises hold when 5% of the stores and the registry's leader are killed, and a zone is cut off?

The brief states its target for 1,000 machines, so no smaller cluster answers these. The clients get one core each, to keep the cluster small.

There is time for one such run, so a rehearsal comes first: 12 voters and 24 replicas, each machine with its full load. It asks whether forwarding and cells, which have run only in the simulator
and on one machine, keep up where packets and bytes are expensive.
