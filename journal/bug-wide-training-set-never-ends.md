# A wide training set never ends (open)

**Found by** an independent tester of file input and training sets.

**Symptom.** With 800 features and 150,000 labels, the command wrote over 100 GB of spill data and no output.

**Cause.** Stack samples show that the spilling happens while `TableWriter` appends to the view's table of 1,600 columns, under DuckDB's fixed memory
limit, and not in the final `COPY`.

**Fix.** None yet. Neither smaller row groups in the output nor one transaction for all appends helped: each run had written 15 GB after about a
minute.

**Test.** `TableWriterTest.wideTableIsNotSpilledRepeatedly`, which is expected to fail.

**Cost.** None.
