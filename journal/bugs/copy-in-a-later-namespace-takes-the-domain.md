# A copy still took the original's domain, if its mount namespace got the same number

**Found by** a tester of the fix of [copy-at-same-path-takes-originals-domain.md](copy-at-same-path-takes-originals-domain.md).

**Symptom.** The original's agents ran in a mount namespace, and stopped. A copy ran at the same path in the next one, and its rule appeared in the original's table.

**Cause.** That fix at first compared the numbers of mount namespaces. A service gets a new namespace at each start, and the kernel reuses the numbers.

**Fix.** The namespace no longer counts. On one device the path within the file system decides, and across devices the root directory.

**Test.** `tests/cases/members/copy-at-same-path-takes-originals-domain`. Against the first fix, which half fails depends on the numbers that the kernel gives.

**Cost.** None.
