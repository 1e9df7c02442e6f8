# A folder that was moved to a new disk was refused as a copy

**Found by** a tester of the fix of [copy-at-same-path-takes-originals-domain.md](copy-at-same-path-takes-originals-domain.md).

**Symptom.** An agent with private mounts, as the shipped unit gives it, refused its domain after its folder had been moved to a new disk at the same path.

**Cause.** That fix at first compared the numbers of mount namespaces. A service gets a new namespace at each start, and the kernel reuses the numbers.

**Fix.** The namespace no longer counts. On one device the path within the file system decides, and across devices the root directory.

**Test.** `tests/cases/members/copy-at-same-path-takes-originals-domain`. Against the first fix, which half fails depends on the numbers that the kernel gives.

**Cost.** None.
