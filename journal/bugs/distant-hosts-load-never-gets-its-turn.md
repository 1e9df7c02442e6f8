# A distant host's load never got its turn

- **Found by:** a tester of loads.
- **Symptom:** While other tables were reloaded back to back through a near host, a load through a host 60 ms away waited for as long as that went on. Its timeout did not end the wait.
- **Cause:** Hosts had no queue. Each sent its `Stage` when it saw the last load end, so the nearest won, and waiting behind a staged load counts as progress.
- **Fix:** The root keeps a line of hosts, and logs only the first one's `Stage`. A waiting host keeps its place by sending, five times a second, a `Stage` that no root can log. That needs no new message, so it passes through relays of 0.7.0.
  The root does not keep a late `Stage` for the next turn, because the origin's checks hold only until another load ends.
- **Cost:** The log has no staged load for one round trip to the distant host. A host that dies while it is first in the line delays the next load by up to 1.1 s, and one that is far behind the log by 2 s.
- **Test:** tests/cases/members/distant-hosts-load-never-gets-its-turn, and `ProtocolLoadTurns`.
