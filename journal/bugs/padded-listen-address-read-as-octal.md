# `serve --listen 127.0.0.010:7500` listened on 127.0.0.8

- **Found by:** a tester of the commands.
- **Symptom:** The server named the address as it was given, and a client with the same text did not reach it.
- **Cause:** The resolver reads a leading zero as octal.
- **Fix:** Such an address is refused, as in the cluster file.
- **Test:** tests/cases/remote/padded-listen-address-read-as-octal.
- **Cost:** None.
