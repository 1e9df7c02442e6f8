# A NUL, a long line or `#N/A` ended `rules apply`

**Found by** a tester of rule files and commands.

**Symptom.** That change and all later ones had no verdict.

**Cause.** The splitter of lines threw outside the handler that refuses a change.

**Fix.** The splitter can go on after an error, and drops the rest of a long line. The line is then refused like any other that cannot be
read.

**Test.** `tests/cases/classifier/apply-aborts-on-unreadable-line`, and `ChangeStream.OneUnreadableLineCostsOnlyItsOwnChange`, which puts
six kinds of bad line at every place of a stream.

**Cost.** None expected.
