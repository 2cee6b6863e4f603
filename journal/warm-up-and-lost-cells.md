# The warm-up, lost cells and a cut zone on 258 machines

## The question

1. [On 1,000 machines](thousand-machines.md), 0.8% of the reads failed in the first minute of load. In which seconds do they fail, why, and does today's code still fail?
2. Under full load, does the loss of the reserve or of a whole cell fail another deployment's reads, and can the [fallback to the voters](voters-as-fallback.md) overload them?
3. Does the sequence for 1,000 machines work: cut a zone off, confirm the cut, roll back, and collect every client's results?

One machine cannot give 60 stores their full load. Cells form from 60 stores on, and above 256 machines this network delays the first packet to each peer, which is one suspect.
The smallest cluster with both has 66 stores and 182 client machines. Each machine has the cores and the load that it has among 1,000.
