# A comment removed the rest of a folded expression

**Found by** an independent tester of definitions.

**Symptom.** `price // before tax`, followed by the line `+ tip` in `expression: >`, served the price alone.

**Cause.** YAML joins the lines, and the comment then runs to the end.

**Fix.** The parser refuses a comment in an expression of several lines unless its whole text is on one line of the file.

**Test.** `DefinitionTest.commentThatAbsorbsAFoldedLineIsRefused`.

**Cost.** A file that has such a comment must be corrected before its next `apply`.
