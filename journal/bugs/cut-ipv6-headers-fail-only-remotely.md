# A capture with cut IPv6 headers failed only through a server

- **Found by:** a tester of the clients, by reading.
- **Symptom:** `rules lookup CAPTURE --server` exited with 2 on a table with no wide rule, where the local command answers 0.
- **Cause:** The remote command always read both families.
- **Fix:** It first asks the server whether any rule can match IPv6.
- **Test:** `test_a_capture_with_cut_ipv6_headers_is_read_as_locally`, in `Remote.Commands`.
- **Cost:** One more call for each file.
