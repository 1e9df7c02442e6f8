# A lookup through a server took a packet that is cut short for a later fragment

- **Found by:** a tester of the fixes.
- **Symptom:** A capture got another rule with `--server` than on the host, and a tiny first fragment failed the call.
- **Cause:** The API's `Packet` lacked `cut_short`.
- **Fix:** It has the field.
- **Test:** tests/cases/remote/remote-lookup-loses-cut-short.
- **Cost:** None.
