# A planner read stored values through the sizes in a plan

**Found by** an independent tester of the roles.

**Symptom.** An expression whose output length encodes a character made `required_bytes` spell out a row's e-mail address.

**Cause.** The registry evaluated any caller's expressions on sampled rows.

**Fix.** A plan or dry run without the role `admin` evaluates nothing, and takes new derived columns to be as large as the source's rows. Rounding was rejected, as the expression chooses the scale. An owner's real apply is still measured, because memory admission needs it, and an owner may define a view over any source.

**Test.** `MemoryAdmissionTest.planWithoutTheAdminRoleDoesNotDependOnStoredValues`.

**Cost.** The memory in such a plan is an estimate, so an owner's dry run and apply can differ near the limit.
