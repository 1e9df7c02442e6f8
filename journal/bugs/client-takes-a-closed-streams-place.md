# A client's descriptors stood in for closed standard streams

- **Found by:** a tester, as a lead.
- **Symptom:** In a program with closed standard streams, output went into the descriptors of its client.
- **Cause:** The commands and domains plug closed streams, but a client opens descriptors before any domain.
- **Fix:** Clients and loaders plug them too.
- **Test:** tests/cases/classifier/client-takes-a-closed-streams-place.
- **Cost:** Two system calls for each client.
