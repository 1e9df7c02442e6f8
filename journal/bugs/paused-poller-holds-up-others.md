# A paused poller held up its process's other pollers

**Found by** a reader of the code.

**Symptom.** With no housekeeper, `poll()` stayed false on every thread while one was paused inside it.

**Cause.** One thread at a time descends for a handle, and the others only read the top of the tree.

**Fix.** If that thread has not begun a poll for 1 ms, another descends in its place.

**Test.** `OneHandle.APausedPollerHoldsUpNoOtherThread`.

**Cost.** None expected.
