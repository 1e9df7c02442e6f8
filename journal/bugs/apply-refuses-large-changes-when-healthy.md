# `rules apply` refused large changes in mid-stream

**Found by** a tester of rule files and commands.

**Symptom.** Changes of 4,096 edits were refused as "too many requests", and later ones took effect.

**Cause.** The command bounded the changes in flight, but not their bytes, and passed the client's 32 MiB.

**Fix.** It also bounds the edits in flight, at 262,144, which is under 17 MiB.

**Test.** `tests/cases/classifier/apply-refuses-large-changes-when-healthy`.

**Cost.** None expected.
