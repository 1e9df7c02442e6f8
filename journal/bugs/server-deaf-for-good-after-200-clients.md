# After 200 clients at once, a server never took a connection again

- **Found by:** a tester of the clients.
- **Symptom:** With the usual 1,024 descriptors, the 169th stream failed, and after all had gone every handshake still did.
- **Cause:** A stream takes six descriptors, nothing counted them, and gRPC's listener ends at its first `EMFILE`.
- **Fix:** The server raises its soft limit, derives its limits on calls and connections from it, and accepts in a loop of its own. A watch keeps no connection to the agent, and many watches poll less often. Loads, lists and large messages share a budget of memory, and lookups take at most 16 of the domain's processors. src/remote/serve.cpp lists the bounds.
- **Test:** tests/cases/remote/server-deaf-for-good-after-200-clients.
- **Cost:** With a low hard limit, the server refuses earlier than it used to fail.
