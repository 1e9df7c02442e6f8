# Expiries take a stalled host past its cap (open)

**Found by** the author of the fix for [deletions](deletions-take-a-stalled-host-past-its-cap.md).

**Symptom.** Behind a stalled reader, large rules that expire retire more than the cap. The heap holds them.

**Cause.** An expiry counts 64 bytes for each rule, whatever its block.

**Fix.** None was tried.

**Test.** The case `expiries-take-a-stalled-host-past-its-cap`, which is expected to fail.

**Cost.** None.
