# A restore that skipped zeros opened, after a restore that had changed nothing

**Found by** a tester of the host library.

**Symptom.** A backup was written back at once with `dd conv=notrunc`. After some use, `dd conv=sparse,notrunc` gave a torn table, which opened.

**Cause.** The first restore filled the holes by which the second is told. It was rightly not taken for a copy, and
[only a copy's holes were made again](sparse-restore-trusted-if-segment-has-no-holes.md).

**Fix.** An opener that finds no hole in the unused queues makes them again, if it is alone and has the witness.

**Test.** `tests/cases/host/sparse-restore-trusted-after-a-restore-drill`.

**On the way.** An opener without the witness may have missed a whole restore. Its holes would make the next opener refuse that sound backup.

**Cost.** Two `lseek` calls in each opening.
