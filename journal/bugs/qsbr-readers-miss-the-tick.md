# Beside other programs, qsbr readers lost their cores inside sections

**Cause** Inferred, not traced. A qsbr thread blocks its signals before it waits for a tick. All of a process's readers do so at the same moment, under
one lock of the kernel's, so the tick could come before a reader had left its section.

**Fix** Such a thread begins its pause 12 µs earlier. The signals must stay blocked, since a handler may read with no call of the library.

**Test** None in CI: it needs five quiet cores. By hand, with four readers that each share a core with a spinning program, 1, 2 and 0 of about 15,500 grace periods
took over 1 ms, against 2, 4 and 15 before. The C interface had 0 to 4. The report's 417 to 631 did not show on that machine even before the fix.
