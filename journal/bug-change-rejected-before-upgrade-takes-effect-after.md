# A change that 0.4.0's agents rejected takes effect after the upgrade, on some hosts only

**Promise.** C5 (`kRejected` has no effect), C1 and R5 (every replica is alike), R6, O19, and the changelog's "each [rule record] keeps the verdict that it had".

**Trigger.** The ordinary order of an upgrade: install the new package, and restart the agents later. In between, any `gracetree rules insert|replace|delete|apply` (or a
recompiled `RuleClient`) is the new program talking to the old agent. It is told "the change is not valid", exit 2, and nothing changes. But the record is in the log.
After the upgrade, each member that *replays* it (a reboot, `down` and `up`, a new disk) applies it; each that kept its domain does not.
Here `delete 2` was refused, and afterwards host0 has rules 1, 2, 3 and host1 has 1, 3, both `joined`, for good and with no report. If all rebuild, the refused change simply appears.
The new `rules list`, as for a backup before the upgrade, also fails with "the change is not valid".

**Cause.** The record's format went to 4 (`src/classifier/cluster/record.cpp:12,63`), but `kLocalWireVersion` stayed 2 (`src/cluster/client/wire.hpp:22`), so an old agent takes a new client.
0.4.0 logs the record and judges it `kMalformed`; 0.5.0 decodes the same bytes (`record.cpp:84`), whatever the format of their batch.

**0.4.0** alone does not have it. It is new.

**Possible fix.** New clients say hello with 3, and the new agent takes 2 and 3; say "the agent is of an earlier release; restart it" when the hello is refused.
Since 0.5.0 is unreleased, that is enough. To be safe as well, give `Record` its batch's format, and reject a record of format 4 in a batch of format 2 as malformed.


**Found by** a tester of the operator's tools.
