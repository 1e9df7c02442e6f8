# A backup that was cut short loaded as a smaller policy

**Found by** a tester of rule files and commands.

**Symptom.** Half of a list replaced the whole table, with exit 0, and its last rule could be altered.

**Cause.** Nothing marked the end of a list.

**Fix.** A list begins and ends with a comment, and a file with more of the first than of the last is refused. There is no count or
checksum, so an edited list still loads, as does an older one.

**Test.** `tests/cases/classifier/cut-backup-loads-as-smaller-policy`, and `Rules.AListIsRefusedWhereverItIsCut`.

**On the way.** `rules generate` got no marks, since scripts take its lines for rules. If it dies in a pipe, the unended line is refused; a
cut exactly between two lines is not seen.

**Cost.** Scripts that count the lines of a list must skip comments.
