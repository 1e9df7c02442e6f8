# A DPDK variable that had been moved crashed

**Found by** a tester of the host library.

**Symptom.** SIGSEGV, once another variable was made at its old address.

**Cause.** The variable kept pointers to a handle that was destroyed with its address's next `init`.

**Fix.** Each pointer is marked with the address and process that it is for. A moved variable gets a new handle.

**Test.** `tests/cases/api/dpdk-moved-variable-crashes`.

**Cost.** One `xor` in each quiescent state. Programs must be compiled again.
