# A copy with an unbacked extent did not open

**Found by** a tester of the host library's fixes, before any release had the fault.

**Symptom.** Opening it filled the file system, and failed.

**Cause.** Its first opener backed every live extent.

**Fix.** An extent records that it is backed later, and is then left alone. For the rest, the opener first asks whether there is
room.

**Test.** `tests/cases/host/copy-with-unbacked-extent-does-not-open`.

**Cost.** In a sparse copy, the zero pages of such an extent are holes until `back` is called again. One that 0.4.0 made has no
record, and is backed whole.
