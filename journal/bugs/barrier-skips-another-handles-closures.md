# `barrier()` missed another handle's closures

**Found by** a tester of frees and the heap.

**Symptom.** It returned before a closure of the process had run.

**Cause.** Each `open` had its own closures, and its own cap on them.

**Fix.** Each handle keeps its totals in the process's list of mappings, where a barrier and the cap read those of the same file.
A child of `fork()` finds them zeroed.

**Test.** `tests/cases/host/barrier-skips-another-handles-closures`, `TwoHandles.ShareTheCapOnClosuresAndABarrier` and
`Handles.AChildsBarrierDoesNotWaitForItsParentsClosures`.

**On the way.** Sharing one queue would have kept the first handle's threads and callbacks alive after it was dropped. `on_free`
stays an option of each handle.

**Cost.** `defer` makes one more atomic addition, and reads one entry for each of the process's handles.
