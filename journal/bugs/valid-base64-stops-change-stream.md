# Valid Base64 stopped a change stream without schemas, at the price of a loss

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** The node stopped at `abcd` as the first bytes value, which 0.4.0 served. The only way on was `--skip-offset`, which is a loss.

**Cause.** The [check for hexadecimal bytes](change-stream-settings-go-unnoticed.md) has no other evidence at the first value. Unlike the checks for nulls and defaults, it did not let the operator state the setting.

**Fix.** The stop prints `--accept-base64-bytes`, with which the node serves that record and goes on.

The stop itself has to stay. A table of one row gives the same topic under `binary.handling.mode=hex` as another table does under `bytes`, so any rule that passes one serves wrong bytes for the other.
Looking ahead for other Base64 text was rejected: an operator who corrects the connector after a real stop supplies just that text, and the hexadecimal record would then be misread.

**Test.** `ChangeStreamTest.base64ThatLooksHexadecimalIsServedWithThePrintedOption`. It replaces the expected failure that asked for no stop.

**Cost.** One option. Such a stream still stops once, if its first value has 3, 6 or 9 bytes: with a chance of 1 in 256 for three random ones.
