# A `tar --sparse` that a writer overtook opened torn

**Found by** a tester of the host library.

**Symptom.** A writer ran and closed its domain while tar waited for its output. The restored domain opened, and 67,232 of 100,000 rules were zeros.

**Cause.** Tar takes the length and lists the holes before it reads the first page, where the signs of use are.

**Fix.** A copy is refused if it is shorter than its last finished opening made it. The last handle to close writes a mark into a hole, and a copy that says so but lacks the mark is refused too.

**Test.** `tests/cases/host/tar-overtaken-by-a-writer-opens-torn`. That and `Identity.ACopyOpensWhereverAnOpenerOfItsOriginalWasKilled` also check that sound copies open.

**On the way.** Refusing a copy with less data than at its close would miss small holes. It would also refuse a sound copy whose first opener had cleared unused queues and then failed.

**Cost.** One page and one write at the last close. A copy's first opener reads up to 32 MiB more of holes. [A writer that does not close](tar-beside-a-killed-writer-opens-torn.md) leaves no mark.
