# After a load, one host's hung disk held every free

- **Found by:** a tester of the cluster.
- **Symptom:** The host never applied the load or anything later, and said that no member sent it the file. Writers stopped at the cap. Members that fetched through it, or through a hung coordinator, waited 6 s.
- **Cause:** A fetch went to memory only when a write failed, and a write may never return.
- **Fix:** A disk counts as hung while one call has lasted 1 s. Whoever reads a file then takes its next chunks straight from other members, and the member tells others at once what it lacks. The store is read on another thread, since reads can hang too. A whole copy in memory would have let a stall of one second cost gigabytes.
- **Test:** tests/cases/store/hung-host-disk-holds-every-free-after-a-load.
- **Cost:** A thread for every 16 chunks that are read. Chunks that bypass a stalled disk cross the network twice.
