# A line that began with "b" shifted every later verdict

**Found by** a tester of rule files and commands.

**Symptom.** Three changes got four verdicts.

**Cause.** Any such line counted as a `begin`, also inside a change.

**Fix.** A line that is neither a keyword nor like an edit is *stray*, and nothing is guessed from its spelling. The lines after it are held
until the next keyword shows what it was. `src/classifier/change_stream.cpp` has the rule.

**Test.** `tests/cases/classifier/stray-b-line-shifts-verdicts`, and `ChangeStream.OneUnreadableLineCostsOnlyItsOwnChange`, which puts six
kinds of bad line at every place of a stream.

**Cost.** None expected.
