# A healthy wait gave a position without the names of its stragglers

**Found by** A reading of the change that added stragglers, before any release had it.

**Symptom** `Waited.through` was the host's latest healthy position, but `left_out` was filled only if the wait had ended ahead of some host. So after a timeout,
`rules apply --wait-healthy` printed `ok` for changes that a straggler lacked, and named nobody.

**Fix** `through` is what is in force, or else the awaited position, together with the names.

**Test** The case `healthy-wait-gave-a-position-without-its-stragglers` pauses a host, and asks for a position that is in force and for one that never comes.
