# A node whose two clocks stood still serves on its old lease (open)

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** A store node was paused with both clocks stopped, and was evicted. When it resumed, it served an overwritten row.

**Cause.** A node detects a suspension by the difference between its clocks.

**Open.** No general fix exists. The node observes nothing, so only a round trip for each read would show it, which is what leases avoid. A hypervisor's generation id would cover some machines; that was not tried.

**Test.** `MachineSuspensionTest` has the expected failure.
