# Sections 10 µs apart cost 350 ns each

**Cause** A guard stayed in the tree only if it began within 4 µs of the last one's end. A server's come with its requests.

**Fix** [Lingering](../lingering.md). With one reading of the clock, such a section takes 40 ns, as one in a tight loop does.

**Tests** `Lingering.*`. `gracetree-bench-compat` times it as `spaced-section`.
