# A wait for a trim got emergency changes refused

**Found by** a review, before any release had it.

**Symptom.** One client sent 200,000 changes a second, and 100 emergency ones, while a paused host let the log fill. In three runs, 51 to 93 of the 248 emergency changes got `kStoreFull` or `kBusy`, though the reserve was free. Nothing was lost.

**Cause.** A record waits 0.5 s for a trim, but a surging client's backlog only 0.3 s. That backlog was then turned away whole, as overload, and the client refused more by itself.

**Fix.** The wait for a trim ends when the backlog is overdue, so that the host judges each record. None was refused in three runs.

**Test.** `Checkpoints.ASurgeThatWaitsForOneLeavesTheReserveToAnEmergencyBehindIt`.

**What remains.** An emergency change waits behind its own client's earlier records, and so for their 0.5 s. A client whose timeout is shorter than that gets `kUnknown` meanwhile.
