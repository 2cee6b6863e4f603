# Five simulator seeds that fail in 0.2.0

Each was run at 5726c125 with `genlock simulate --seed N --trace FILE`, and failed. Any change makes a seed diverge, so this is their record. Times are simulated seconds.

| Seed | Violation | What the trace shows |
|---|---|---|
| 50120144 | `LIVENESS`: a checkpoint ends as `OUTCOME_UNKNOWN` without a fault, at 34.29 | A write of the session began at 4.42, during the faults, and timed out at 34.29, although the last fault began at 15.39. The checkpoint after it failed in the same instant, without a request. A new session opened 6 ms later. |
| 50141060 | `MEMORY`: an apply is refused for store-1 without a memory fault, at 4.19 | store-1 was filled at 0.70, killed at 1.10 and restarted at 3.23. |
| 50150834 | The same for a replace load and store-6, at 23.26 | store-6 was filled at 18.69 for 0.82 s, and did not restart afterwards. A pause and a lossy network followed within that time. |
| 50191164 | The same for a replace load and store-2, at 9.60 | store-2 was filled at 5.04, lost power at 5.51 and restarted at 6.44. A pause of 6.3 s began at 6.56. |
| 50191456 | The same for a replace load and store-4, at 13.65 | store-4 was filled to 90% at 6.79, lost power at 7.30 and restarted at 9.19. A pause of 3.5 s began at 9.72. |

In three of the memory seeds, the node's process ended while it was full, or just after. The leader keeps a node's last memory report across its registration, which
`TableMemoryTest.restartedNodeIsNotJudgedByTheMemoryOfItsPreviousProcess` reproduces. That this caused those three refusals is inferred from the times.

Seed 50120144 is explained in `bugs/slow-write-never-completes.md`, and seed 50150834 in `bugs/delayed-heartbeat-replaces-newer.md`.
