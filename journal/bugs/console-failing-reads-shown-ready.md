# A deployment whose reads all failed was shown as ready

**Found by** an independent tester of the console.

**Symptom.** Under a revoked manifest, the list showed `ready` with p99 0.00 ms, or no reads at all.

**Cause.** The console's health ignored reads, and the gateway counted no failure if it could not open the manifest.

**Fix.** The list has a Failed column, a deployment whose reads all failed is `failing`, and a latency without calls is a dash. The gateway reports a
refused open as a failed read.

**Test.** `ConsoleEndToEndTest.deploymentWhoseReadsAllFailIsFailing`.

**Cost.** None.
