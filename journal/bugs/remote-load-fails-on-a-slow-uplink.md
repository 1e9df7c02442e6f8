# A remote load on a slow uplink gave up a healthy server

- **Found by:** a tester of the clients.
- **Symptom:** At 1 Mbit/s a load ended as `unknown` after 15 s. Large changes and Python's loads did too.
- **Cause:** The client's ping waited behind its own upload.
- **Fix:** Before any upload of over 4 KiB the client starts the server's `Heartbeat`. gRPC sends no ping while bytes arrive.
- **Test:** tests/cases/remote/remote-load-fails-on-a-slow-uplink.
- **Cost:** One more thread at each end, for such a client.
