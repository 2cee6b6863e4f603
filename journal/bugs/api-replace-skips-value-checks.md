# A replace load over HTTP or from Java had no value checks

**Symptom.** A column of nulls replaced good values unless the load came from `genlock load`.

**Cause.** The checks were part of the file loader.

**Fix.** The rules are in `core.profile.ValueRules`. While a version is `MERGING`, each primary profiles the loaded and the served rows, and the registry applies the rules beside the limit on deletions.
The file loader applies them before it writes, and states that, so its loads skip the additional scan.

| Option | Verdict |
|---|---|
| Profile the rows in `ReplaceLoad` | The rows of an HTTP load can pass through several gateways. |
| Scan the staged version from the client at the seal | An exact null fraction would send every row through one gateway, within its 25 s. |
| **Profile in the primaries' merge** | Chosen. It is parallel, and a new primary repeats it. |

**Writes during the load** replace loaded rows before the scan. The first version therefore refused good loads: 10 nulls in 100 rows counted as 10 in 50, and a column whose only values belonged to written keys counted as emptied.
Such keys are now left out of the served side too, and are added to the denominator of the null fraction. So the limit bounds the loaded nulls that would be served, which can be fewer than those that were sent.

**Test.** `ReplaceValueCheckTest`, and `DataVersionEndToEndTest` for HTTP.

**Cost.** One more scan of the loaded rows. A load of 0.3.0 that is `MERGING` during the upgrade is not checked.
