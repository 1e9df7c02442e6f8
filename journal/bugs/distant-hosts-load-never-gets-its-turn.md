# A distant host's load never gets its turn (open)

- **Found by:** a tester of loads.
- **Symptom:** While other tables are reloaded back to back through a near host, a load through a host 60 ms away waits for as long as that goes on. Its timeout does not end the wait.
- **Cause:** Hosts have no queue. Each sends its `Stage` when it sees the last load end, so the nearest wins, and waiting behind a staged load counts as progress.
- **Not fixed:** Two ways were weighed, and neither was built. The root cannot keep a late `Stage` for the next turn, since its origin takes it for dead once another load has ended, and may then refuse it. The root could hold the turn for the longest waiter. But a waiter that has gone would then delay others, whose timeouts count that time, and the hold needs a bound that suits any distance. Send the loads through one host, where they take turns in order.
- **Test:** tests/cases/members/distant-hosts-load-never-gets-its-turn, which is expected to fail.
