# `fence_program` is not run for a host that crashes, reboots and dies again (open)

**Found by** a tester of the fixes. 0.6.0 fences it.

**Symptom.** If the second crash comes before the first incarnation is fenced, every free is held until `gracetree host fence`.

**Cause.** A reboot [is no longer taken on trust](clone-unknown-after-every-coordinator-reboots.md), so the name has two silent incarnations.

**Fix.** None that is safe. An original and its clone that are both cut off look the same. The program would power off one, and frees would pass the other's readers. `machines_are_never_cloned` avoids the state. The root's log now gives the reason and the command.

**Test.** `tests/cases/members/host-that-crashes-twice-is-never-fenced`, marked as open.

**Cost.** None.
