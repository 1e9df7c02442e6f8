# A misspelt `begin` let half a change through

**Found by** a tester of rule files and commands.

**Symptom.** After `start` or `egin`, the edits of a change took effect one by one.

**Cause.** Only a line that began with "b" was taken for a possible `begin`.

**Fix.** A line that is neither a keyword nor like an edit is *stray*, and nothing is guessed from its spelling. The lines after it are held
until the next keyword shows what it was. `src/classifier/change_stream.cpp` has the rule.

**Test.** `tests/cases/classifier/misspelt-begin-applies-half-a-change`, and `ChangeStream.OneUnreadableLineCostsOnlyItsOwnChange`, which
puts six kinds of bad line at every place of a stream.

**On the way.** Refusing every edit after a stray line would be simpler, but one heading line would then void a whole stream. So a stray
`begin` whose `commit` is missing too still gives single edits.

**Cost.** Verdicts after a stray line wait for the next keyword, the end, or 4,096 lines.
