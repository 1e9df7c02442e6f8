# A carriage return after an address split one rule into two wider ones

**Symptom.** `sed` made rules of a block list with CRLF ends. `src A<CR> proto tcp dport 22 action 9` loaded as two rules, one for every packet from `A`
and one for port 22 from everybody. `rules apply` made the first half of such an edit. Python's `load` and `apply` did the same, and a list of hosts was split alike.

**Cause.** Any CR ended a line, also in text whose lines end in LF.

**Fix.** `cluster/config/line_ends.hpp` holds the one rule for every list. A CR ends a line only in text that has no LF, and only if no blank follows it. Elsewhere
a line is refused if a record follows its CR. So `\r\r\n`, and a CR before a remark, still work. A remark that goes on after a form feed, a vertical tab or one of Unicode's line ends is refused too,
since an editor may show a rule there. Python splits files by itself, so the client asks the file which line ends it met.

**Test.** `tests/cases/remote/carriage-return-after-an-address-splits-the-rule`, which fails on 0.7.0 through seven of its eight ways.

**Cost.** A stream whose lines end in CR alone is read 4,096 bytes late, since only then can no LF belong to the line. Files that mix CR and LF as line ends are refused.
Text that the caller has already read with Python's `read()` or `splitlines()` shows no CR, so nothing can check it.
