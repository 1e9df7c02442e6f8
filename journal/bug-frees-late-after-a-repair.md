# Frees sometimes take over 2 s after a repair (open)

**Found by** A test: recorded histories under faults, and the audit.

**Symptom** On a crowded machine frees took over 2 s after 13 of 804 repairs, at worst 3.9 s. After a power loss 250
hosts took 4.2 s.

**Cause** Not established. A restarted host's proof reads `/proc/locks`, and each read can wait for one of the kernel's
grace periods. After a power loss each host also costs each coordinator over 1 ms of CPU, as
[power-loss.md](power-loss.md) shows.

**Fix** None was aimed at it. A segment that still has a name now needs no reading of that list, and a quiet list is
read half as often. Whether that helps was not measured, so the bug is open.

**Test** None shows it at will, since it needs a crowded machine. `cluster-blackouts` and `cluster-restarts` of the
audit each held in one run on four cores.

**Cost** None.
