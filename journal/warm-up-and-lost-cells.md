# The warm-up, lost cells and a cut zone on 258 machines

## The question

1. [On 1,000 machines](thousand-machines.md), 0.8% of the reads failed in the first minute of load. In which seconds do they fail, why, and does today's code still fail?
2. Under full load, does the loss of the reserve or of a whole cell fail another deployment's reads, and can the [fallback to the voters](voters-as-fallback.md) overload them?
3. Does the sequence for 1,000 machines work: cut a zone off, confirm the cut, roll back, and collect every client's results?

One machine cannot give 60 stores their full load. Cells form from 60 stores on, and above 256 machines this network delays the first packet to each peer, which is one suspect.
The smallest cluster with both has 66 stores and 182 client machines. Each machine has the cores and the load that it has among 1,000.

A further question followed from the results: why do all replicas refuse reads in the second in which their cells drop sources? 36 stores of the same sizes suffice for that, four of them with a profiler.
After the fixes, 60 stores and 100 client machines ask whether a read still fails or is refused in the warm-up, with the echo beside them.

## The question for 1,000 machines

On the smaller clusters, no read that was sent fails any more without a fault, and p99 is the echo's. They cannot show what grows with the machines:

1. With 73 cells, each of which drops most sources, and 3,000 processes that start together, does any read fail in the warm-up?
2. What is p99 of every window, beside the echo?
3. Does the fence hold for every client if a zone is cut off before the revoking rollback, and are 99.9% of the rows saved through that cut and the kills?

No cluster of more than 500 machines was available, so **the test on 1,000 was not repeated**. The same questions go to 500 machines of the same sizes and loads, which is half the replicas, clients and reads.
