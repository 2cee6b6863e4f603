# A store node under another id deleted its replicas

**Found by** an independent tester of store nodes and their disks.

**How it showed.** Three nodes without `--id` were started at other ports, and then at their old ones. Every row was `NOT_FOUND`, with no warning.

**Cause.** The default id is the address. No roster named the new ids, so each node deleted its replicas. The disks kept their ids, so cold recovery later took the empty logs as intact.

**Fix.** The registry's leader rejects a registration whose disk the rosters record under another id, and names the `--id` to pass. The node exits before it has an image. This also covers swapped directories, and those of earlier releases, which a node id in the identity file would not.

**Test.** `LeaseTest.rejectsTheDiskOfAnotherNode`.

**Cost.** A scan of the rosters for each registration request.
