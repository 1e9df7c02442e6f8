# An empty cell after `comment` hid the next term

**Found by** a developer who tried a tester's lead on empty cells.

**Symptom.** The row `proto`, `udp`, `comment`, an empty cell, `ipv6` gave a rule that matched IPv4 too.

**Cause.** Any word may be a comment's text. Every other term refuses a term as its value.

**Fix.** A term's name that follows `comment` and two tabs is refused. An empty cell in the place of a whole term stays no term: that is how a sheet leaves one out, and files that are aligned with tabs must still load.

**Test.** The refusals in `tests/classifier/rules/words_test.cpp`.

**Cost.** A comment that is such a word, in that place, needs double quotes.
