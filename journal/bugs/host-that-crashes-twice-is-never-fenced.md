# `fence_program` was not run for a host that crashed, rebooted and died again

**Found by** a tester of the fixes, before any release had them.

**Symptom.** If the second crash came before the first incarnation was fenced, every free was held until `gracetree host fence`.

**Cause.** A reboot [is no longer taken on trust](clone-unknown-after-every-coordinator-reboots.md), so the name had two silent incarnations. An original and its
clone that are both cut off look the same, and powering off one would not do.

**Fix.** The program is asked two questions in turn. With `returned` it confirms that at most one such machine runs. Then it powers that one off. Neither
incarnation is fenced before both answers.

**Test.** `tests/cases/members/host-that-crashes-twice-is-never-fenced`, and `Fencing.AHostThatFallsSilentAgainIsChosenUnlessItIsKnownForAClone`.

**Cost.** A program that ignores `returned` is believed, as any fence is. Beside a clone that the coordinators cannot see, its word is false.
