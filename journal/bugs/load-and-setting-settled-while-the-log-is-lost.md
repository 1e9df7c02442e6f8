# A load is called refused, and a setting is confirmed, while the log is lost

- **Found by:** a tester's leads.
- **Symptom:** During `log-lost`, a staged load whose host's agent restarted was called refused, though the lost batches may hold its switch. `settings set` and `host add` succeeded, though putting the newer disks back would undo them.
- **Cause:** The root held back records and switches, but logged every other entry.
- **Fix:** During `log-lost` the root logs only what members need in order to come and go, so a new kind of entry is held back by default. The commands for settings and hosts say at once that the log is lost.
  A new session still ends its host's load, so the origin then answers "unknown".
- **Test:** tests/cases/members/load-and-setting-settled-while-the-log-is-lost, and `ProtocolRoot.NoLoadIsAbortedAndNoSettingMadeWhileTheLogIsLost`.
- **Cost:** `host remove` must wait until the loss is settled.
