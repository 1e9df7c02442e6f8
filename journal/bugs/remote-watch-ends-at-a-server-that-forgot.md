# A remote watch ends at the first server that has forgotten its change (open)

- **Found by:** a tester. 0.6.0 has it too.
- **Symptom:** After a change of server, the watch ends with "too old", though another server has the change.
- **Cause:** `Link::ask` takes `OUT_OF_RANGE` as final, in C++ and Python, but "too old" is a fact of one host.
- **Not fixed:** No fix has been tried. The clients could ask each other server once.
- **Test:** tests/cases/remote/remote-watch-ends-at-a-server-that-forgot, which is expected to fail.
