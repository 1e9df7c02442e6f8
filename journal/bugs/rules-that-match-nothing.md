# Rules that no packet matches were accepted

**Symptom.** `dst 2001:db8::7 proto ah` and `proto icmp dport 8` were accepted, and filtered nothing.

**Cause.** An IPv6 packet's protocol is what follows its extension headers, and a protocol with no ports has ports 0. `pack()` knew neither.

**Fix.** Both are refused. ClassBench's columns still take them, since its sets and traces give ports to ICMP, and 0.5.0 stored such rules. `list` prints those in columns, so a backup still loads.

**Tests.** `Words.AMistakeIsRefusedWithItsLineAndWord` and `Words.HaveOnePrintedForm`.
