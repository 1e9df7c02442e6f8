# Large changes made the lone log take four times their size

**Found by** a tester of storage.

**Symptom.** With changes of 4.3 MB, a lone coordinator filled a disk of three times `log_limit_bytes` after 25 changes. Every writer was then refused.

**Cause.** A record had to fit one segment. One that did not passed over every spare segment, which stayed in the log empty, and then got a larger one. A
record of just over half a segment wasted the other half. Up to 256 MiB of spare segments were kept, whatever the limit.

**Fix.** A long body is cut into records that fill one segment after another. Each piece is a commit of its own, so the rules for torn writes are as they
were. A body counts only with all its pieces, and a log whose last body lacks an earlier piece is refused. At most 128 KiB of a segment stays empty.
Spare segments take at most half of `log_limit_bytes`.

**Test.** `tests/cases/store/lone-log-outgrows-its-stated-room`, `LongLoneLog.TakesLittleMoreThanTwiceItsBatchesWhateverTheirSize` and
`LongLoneLog.ABatchInSeveralFilesIsKeptWholeOrNotAtAll`.

**Cost.** A commit of over 128 KiB takes one more flush for each segment's end that it crosses. Two bits of a record's size are now flags, which earlier
releases cannot read. Their logs open unchanged.
