# `synchronize` was refused for the cap on retired bytes

- **Found by:** a tester, as a lead.
- **Symptom:** With `wait_for_room` on a flooded host, a `synchronize` behind a record that waited at the cap got `kRetiredLimit`.
- **Cause:** When such a client's wait ended, all its requests got the first one's refusal.
- **Fix:** Its `synchronize` goes on, as other clients' did.
- **Test:** tests/cases/members/synchronize-refused-behind-own-record.
- **Cost:** None.
