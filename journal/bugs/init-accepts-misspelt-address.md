# `init` accepted an address such as 127.0.0.02

**Found by** a tester of the operator's tools.

**Symptom.** The cluster file and certificates were written, and that coordinator's etcd could never join.

**Cause.** What was not an IP address counted as a DNS name. The resolver reads such a name as a number, and etcd does not.

**Fix.** `init` refuses an address of digits and dots that is not four plain numbers.

**Test.** `tests/cases/operator/init-accepts-misspelt-address`.

**On the way.** Refusing it whenever the file is loaded would have stopped clusters that run with one.

**Cost.** None.
