# A refused region kept its room

**Found by** a tester of the host library's fixes, before any release had the fault.

**Symptom.** A heap of 1 GiB shrank to 128 MiB for good.

**Cause.** Spans were ceded one at a time, so a writer could take one in between. And room was taken before the table of names was
found full.

**Fix.** The spans are claimed as one draft extent, which a failure or a death releases whole. A full table is found first.

**Test.** `tests/cases/host/refused-region-keeps-its-room`.

**Cost.** None expected.
