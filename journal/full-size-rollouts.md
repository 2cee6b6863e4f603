# The main job with 40M entities, rollouts and the echo

## The question

[The first run at this size](full-size-data.md) had read p99 of 17 to 58 ms, without an echo or rollouts, and found no cause. Three copies of the rows take 265 GB, so one machine cannot answer:

1. What is p99 at 250,000 vectors/s with streams and rollouts, beside an echo with as many messages per read?
2. How much of the slowest reads' time is the product's, and which change removes it?

A rehearsal with six stores and little data comes first. It asks how many packets one such machine carries, which decides the number and size of the machines.
