# No domain could be created once the first thread had ended

**Found by** a tester of segments.

**Symptom.** "No such file or directory".

**Cause.** `/proc/self` is the first thread, which then has no descriptors.

**Fix.** The link goes through `/proc/thread-self`. The clock's offset, which read as 0 then, is taken from the calling thread's
own folder.

**Test.** `tests/cases/host/create-fails-after-main-thread-exits`. The offset has no test.

**Cost.** None expected.
