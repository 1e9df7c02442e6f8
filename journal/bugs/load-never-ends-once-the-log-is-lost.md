# A load that is under way when the log is lost never ends

- **Found by:** a tester of loads.
- **Symptom:** A host with changes that the log lacked returned while a load was staged. `rules load --timeout 3` waited without end.
- **Cause:** The root logs no switch during `log-lost`, and the origin counted being staged as progress.
- **Fix:** While heartbeats say that the log is lost, the origin counts nothing as progress and sends no `Stage`. A load or rollback that was sent times out as unknown, and is then aborted as one whose loader has gone. Any other is refused.
- **Not chosen:** An abort by the root. It reads as a refusal, yet the lost batches may hold the switch, and the runbook rebuilds the cluster from them.
- **Test:** tests/cases/members/load-never-ends-once-the-log-is-lost.
- **Cost:** None.
