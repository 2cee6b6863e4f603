# An uninstalled locale corrupted arguments

**Found by** an independent tester of the command line.

**Symptom.** With `LC_TIME` naming a missing locale, `erase --wait` exited 0 without erasing a non-ASCII key, and `push` stored U+FFFD.

**Cause.** The JVM's `setlocale` fails as a whole and leaves ASCII, while the launcher looked only at `LC_CTYPE`.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` whenever `locale` reports an error. The command refuses any argument in which the JVM has replaced bytes, which also covers a terminal of another encoding.

**Test.** `LauncherTest.uninstalledLocaleCategoryIsOverridden`.

**Cost.** An argument cannot hold a literal U+FFFD. A file or a JSON escape can.
