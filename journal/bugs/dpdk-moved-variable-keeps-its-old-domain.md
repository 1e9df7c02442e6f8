# A moved DPDK variable's old domain named a healthy id as stalled

**Found by** a tester of the fixes, before any release had them.

**Symptom.** After a move in private memory, one variable showed two domains. The old one reported each id that had been online.

**Cause.** A move looks like a copy, whose original may still be in use.

**Fix.** The original's domain loses its name, and its stall detector stops until that address is used again. Its handle ends once any other variable lies there.

**Test.** `tests/cases/api/dpdk-moved-variable-keeps-its-old-domain`.

**Cost.** Until then it keeps its memory and one sleeping thread. An original that stays in use beside its copy still works, but `status` no longer shows it.
