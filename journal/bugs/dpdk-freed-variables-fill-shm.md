# Each DPDK variable that is freed keeps its domain (open)

**Found by** a tester of the host library. 0.6.0 has it too.

**Symptom.** A program reloads tables, each with a new variable at a new address. In 64 MiB of `/dev/shm`, a registration fails at about the 80th.

**Cause.** DPDK has no call that ends a variable, so a domain ends only when another variable is made at its address.

**Fix.** None. Keep the variables and use them again. Nothing was built, since each way endangers programs that work today:

- Ending the domain at the last unregistration would free it under a writer's `check`, which takes no lock. A program that has since confined itself could not make another.
- Memory that has been overwritten does not show an end, since the variable may have been moved.

**Test.** `tests/cases/api/dpdk-freed-variables-fill-shm`, marked as open.

**Cost.** None.
