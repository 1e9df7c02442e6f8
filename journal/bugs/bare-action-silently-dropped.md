# An action without its keyword was dropped

**Found by** a tester of rule files and commands.

**Symptom.** `rules insert 30 RULE 7` gave action 0.

**Cause.** The number was read as ClassBench's rule id, and ignored.

**Fix.** An insertion or replacement that has such a number and no action is refused, with the way to write it. Rule files still ignore ids,
which the public sets have.

**Test.** `tests/cases/classifier/bare-action-silently-dropped`, and `RulesCommand.MistakesAreNamedAndChangeNothing`.

**Cost.** None expected.
