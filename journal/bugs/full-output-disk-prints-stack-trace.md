# A full output disk was reported as an internal error

**Found by** an independent tester of the operator's tools.

**How it showed.** `backup` and `erasures export` printed a stack trace and exited with 3.

**Cause.** The command line tool knew only `FileSystemException`, but the JDK reports a failed write as a plain `IOException`.

**Fix.** Every command prints the operating system's cause in one line and exits with 1, as for a file that it cannot open. The exception has no path.

**Test.** `GenlockTest.fullOutputDiskIsReportedWithoutAStackTrace`. Both commands were also run on a real cluster with a file size limit of 0.

**Cost.** None.
