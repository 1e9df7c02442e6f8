# A load was quadratic past seven crowds

**Symptom.** A million rules with overlapping ranges loaded in 1.9 s on 7 address pairs, and in 19 s on 10.

**Cause.** The index remembered how far to skip for only seven long probe sequences. Each rule of any other walked all of its own.

**Fix.** The index has 16 such entries for each 2,700 rules. A crowd that needs one has over 600.

**Test.** `tests/cases/classifier/eighth-crowd-loads-in-quadratic-time`.
