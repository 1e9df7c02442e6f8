# A padded number was read as octal

**Found by** a tester of rule files and commands.

**Symptom.** `rules delete ' 010'` deleted rule 8, and `--if-revision -1` was taken.

**Cause.** Zeros were stripped only at the very start of the word, before a parser that skips blanks and signs.

**Fix.** Leading blanks, a plus and zeros are stripped, and what remains must be decimal, or hexadecimal after `0x`.

**Test.** `tests/cases/classifier/padded-number-read-as-octal`, and `RulesCommand.MistakesAreNamedAndChangeNothing`.

**Cost.** None expected.
