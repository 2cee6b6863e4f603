# Bug: interrupted-build-breaks-checkout

**Found by** stopping `./genlock` during its first build.

**Symptom.** Every later `./genlock` failed with "zip END header not found".

**Cause.** The interruption left an empty jar that was newer than its classes, so Maven did not write it again.

**Fix.** The script deletes Maven's output unless the last build succeeded. Forcing only the jars would still trust other truncated files. The cost is a full build after a compilation error.

**Test.** `BuildScriptTest`. The broken checkout also built with the new script.
