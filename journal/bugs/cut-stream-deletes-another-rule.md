# Half a line deleted another rule

**Found by** a tester of rule files and commands.

**Symptom.** When the writer of a pipe died, `delete 1337` arrived as `delete 13`, and was applied.

**Cause.** The rest of the input was taken for a line, ended or not.

**Fix.** A rule or an edit that a pipe or a socket ends inside is refused. A `commit`, a line that has reached its comment, and the last
line of a plain file are still taken.

**Test.** `tests/cases/classifier/cut-stream-deletes-another-rule`, and `ChangeStream.NoCutGivesAnotherEditOrHalfAChange`, which cuts a
stream at every byte.

**Cost.** `printf 'delete 5' | gracetree rules apply -` now needs its line end.
