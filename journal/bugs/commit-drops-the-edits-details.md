# `Writer::commit` dropped the edit's details

**Found by** a tester of the core and its connectors.

**Symptom.** In a table of your own, `prepare` and `commit` gave `ok` but kept the old comment, if the match changed or another change came between them. A new wide match was refused as `invalid`. 0.6.0 does the same.

**Cause.** A commit that takes the writer lock builds its edit again from the plan, and left the details out.

**Fix.** That edit has the details.

**Test.** The case of this name, which failed before.

**Cost.** None.
