# A host on a detour got no load if its relay's disk hung

- **Found by:** a tester of the fixes.
- **Symptom:** It said that no member sent it the file, and held every free, though a host that it reached had the file.
- **Cause:** With no coordinator in reach, it asked only its parent and the load's origin. A parent whose disk hangs stores nothing.
- **Fix:** It also asks one more host in each round.
- **Test:** tests/cases/store/hung-relay-starves-a-detoured-host.
- **Cost:** A round takes several seconds, so it can take long if it reaches few of many hosts.
