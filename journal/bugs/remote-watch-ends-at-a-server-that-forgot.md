# A remote watch ended at the first server that had forgotten its change

- **Found by:** a tester. 0.6.0 has it too.
- **Symptom:** After a change of server, the watch ended with "too old", though another server had the change.
- **Cause:** `Link::ask` took `OUT_OF_RANGE` as final, in C++ and Python, but "too old" is a fact of one host.
- **Fix:** The server marks that failure with the trailer `gracetree-forgotten`, and both clients then ask the other servers. A deleted table and a lost revision stay final, since a host that has forgotten the lost change could not notice it.
- **Test:** tests/cases/remote/remote-watch-ends-at-a-server-that-forgot, for the command and Python.
- **Cost:** A new trailer. If a listed server is away, "too old" comes only after the timeout. The "too old" of an earlier release's server is still final.
