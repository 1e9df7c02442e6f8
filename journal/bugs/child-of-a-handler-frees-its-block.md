# A child that returned from a handler freed its parent's block

**Found by** a reader of the code. The manual already said that such a child must end or call `exec`.

**Symptom.** A handler forked, and the child returned, as after an `exec` that fails. The block was freed while the parent's handler still ran, and
`on_free` saw it twice. A closure's child ran the pending closures again.

**Cause.** The child went on with its parent's place in the shared segment, and with a copy of the closures.

**Fix.** After each closure, handler, `already_ran`, `on_free` and report callback, a child is ended with a message, before it changes anything.
Callbacks of `call_rcu` touch nothing shared, and their child goes on as in liburcu.

**Test.** `tests/cases/host/child-of-a-handler-frees-its-block`.

**Cost.** One load for each closure or observed free, and three for a handler. Reads, writes and plain frees are unchanged.
