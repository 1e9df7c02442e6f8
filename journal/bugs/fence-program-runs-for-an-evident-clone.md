# The fencing program was run for a clone that the root could have seen

**Found by** a tester of the fixes, before any release had them.

**Symptom.** The program powered off the clone, and a change was in force under the original's reader.

**Cause.** The root looks for a clone only when a host claims a reboot, and by default no host did.

**Fix.** A host also claims a reboot that cannot count, and the root looks before it drops the claim. A program's word on a host that has returned counts only if that host still answers 5 s later.

**Test.** `tests/cases/members/fence-program-runs-for-an-evident-clone`.

**Cost.** A program that powers off such a host is [asked again](host-that-crashes-twice-is-never-fenced.md), and then believed.
