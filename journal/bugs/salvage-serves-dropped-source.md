# A salvage just after a retirement served the source empty

**Found by** an independent tester of the operator's tools.

**Symptom.** All nodes were killed 50 ms after `generation retire --source`. After `salvage --backup` and a restore, the backup's route served `NOT_FOUND` for every key.

**Cause.** A primary dropped the table at once, and saved the layout up to 1 s later. The same window lost the rows of a source that had just been created, and hid a retention that had just been shortened.

**Fix.** After an image that adds or removes a source or changes a retention, a node appends no entry until it has saved that layout.

**Test.** `SavedLayoutTest.writtenSourceIsSaved` and `retirementOfASourceIsSavedBeforeTheNextEntry`.

**Cost.** After each such change, and after a start, the writes that a node leads wait for one synced write of its layout file.
