# Suspected: a rejoining node is briefly marked failed

**Found** as a lead without a script. It did not reproduce, and nothing was changed.

**Tried**, under writes, with one of three store nodes:

- In the simulator: a power loss, pauses of 3 and 8 s, and cuts from all nodes of 3 to 9.5 s, with and without retransmission.
- On real processes: pauses of 3 and 8 s, and a kill with 60 MB to catch up beside a saturating writer.

Each time the node failed once and returned once.

**Known causes that look the same.** A node at the end of a [cut link](cut-link-blames-required-node.md) is live after its restart until it is excluded again. A catch-up on saturated CPUs could [starve it](starved-node-is-evicted.md).
