# A clone that no present root can tell from a reboot (open)

**Found by** A reader of the code.

**Symptom** A copy of a host's disk, with its machine-id and its firmware's UUID, releases the original's incarnation if
the root has changed since the original was last heard. Frees then run under the original's readers.

**Cause** Only the root that heard the original knows that it lived after the copy had booted. A refusal is logged, but
here the copy has not yet asked that root.

**Fix** None. A time at which each member was last heard could be stored, but a later root could compare it with the
copy's boot only by wall clocks. A coordinator whose clock is behind after a power loss would then refuse every true
reboot. A copy that boots after the original has fallen silent cannot be told from a reboot in any case.

**Test** `tests/cases/members/unheard-clone-taken-for-a-reboot`, which is expected to fail.

**Cost** None.
