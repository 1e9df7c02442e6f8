# A silent member kept every loaded file on the coordinators

**Found by** a reader of the fix for [one full disk](one-full-disk-fills-the-others.md).

**Symptom.** While a host was silent or stalled, each load added its file to every coordinator's disk, without bound.

**Cause.** The log is trimmed only to a checkpoint that every member has passed, and each switch in the log pins its file. The log's
limit counted only the switch's few bytes.

**Fix.** The files of switches that some member has yet to pass count against `log_limit_bytes`, except the newest, which has the room of
one load. So one load of any size works beside a silent host. They may take half of the limit, which leaves writers the rest. The loader's
agent stages no load past that; no other load can come between its check and its stage. A rollback is exempt, since its file is already there.

**Test.** `tests/cases/store/silent-member-keeps-every-loaded-file` and `ProtocolLedger.FilesThatAMemberHasYetToPassTakeUpToHalfOfTheLogsRoom`.

**On the way.** A member cannot skip a switch by restoring a checkpoint, since its readers go on reading. So bounded room and any number
of loads beside a silent host cannot both be had, and the case, which had demanded both, now demands the stated room in bytes. Counting the newest file, or
a rollback in full, would have refused every writer after one large load.

**Cost.** Behind a silent or stalled host, loads are refused once 384 MiB of them wait, by default, and writers may have only half of the log.
