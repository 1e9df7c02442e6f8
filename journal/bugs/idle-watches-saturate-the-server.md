# About 300 watches of a quiet table saturated a server

- **Found by:** a tester of the fixes.
- **Symptom:** Further watches took seconds each to begin, and the server used over two cores with no change being made.
- **Cause:** Each watch mapped the domain twice a second to look for a new one, and polled every 5 ms.
- **Fix:** A watch looks for a new domain only while its own is stale. In a server, each watch adds 0.2 ms to the pause of all.
- **Test:** tests/cases/remote/idle-watches-saturate-the-server.
- **Cost:** With 1,000 watches, an event may come 0.2 s later.
