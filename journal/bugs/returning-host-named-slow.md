# A host that was catching up was named slow

**Found by** the audit's `cluster-restarts`, with seed 396148.

**Symptom** A host's agent was dead for 11 s. The root reported `slow-host` 1.2 s after its start, with the advice to mend the host or have it leave. The host was level 1.2 s later.

**Cause** It had missed 112 MiB of log. While a host replays its backlog, writers get half of what it applies. The root counted that time as blame, and 0.7 s of blame is enough for the report.

**Fix** A host that was named silent gets no blame in the first 2 s after its return.

**Cost** A host that returns and really is slow is named up to 2 s later. `status` shows it as behind meanwhile. The excuse has a limit because a slow host may never work off its backlog.

**Test** `ProtocolReturn.AHostThatWorksOffWhatItMissedIsNotNamedSlow` fails without the fix. `ProtocolReturn.AHostThatReturnsTooSlowToKeepUpIsNamedDespiteItsBacklog` guards the limit.
