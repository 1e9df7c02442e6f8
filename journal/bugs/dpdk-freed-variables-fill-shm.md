# Each DPDK variable that was freed kept its domain

**Found by** a tester of the host library. 0.6.0 has it too.

**Symptom.** A program reloads tables, each with a new variable at a new address. In 64 MiB of `/dev/shm`, a registration failed at about the 80th.

**Cause.** DPDK has no call that ends a variable, so a domain ended only when another variable is made at its address.

**Fix.** As a process opens a domain, it gives up all but eight of those whose last id it has unregistered. Each writer's call pins its handle meanwhile.
A variable that is used after all gets a new domain, and keeps it.

**Test.** `tests/cases/api/dpdk-freed-variables-fill-shm`.

**Cost.** Two atomic additions in each `start` and `check`. A variable that is freed with an id still registered cannot be told from a live one, and keeps its domain.
