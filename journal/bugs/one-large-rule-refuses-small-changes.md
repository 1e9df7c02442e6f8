# One large rule made changes of many small rules too large

**Found by** a tester of the room.

**Symptom.** A change of 5 KB was refused with "a record holds at most 256 KiB".

**Cause.** Each replacement was declared at the size of the table's largest block, and the sum passed the cap.

**Fix.** A change that would take over half the cap is declared by the largest block of the rules that it names. The refusal names the cap.

**Test.** `tests/cases/classifier/one-large-rule-refuses-small-changes`.

**Cost.** Such a change reads its rules first. One that names a large rule among very many small ones was [fixed later](one-large-rule-refuses-change.md).
