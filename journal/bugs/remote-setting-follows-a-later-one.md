# A remote setting could follow a later one

**Symptom.** A client that gave up on a paused server sent `SetSetting` to the next. When the first woke, its copy
could undo what the client had set since.

**Cause.** The log accepts a setting only for the version that it names, but the server read that version itself, after the pause.

**Fix.** `GetSettings` gives the version, and `SetSetting` carries it. A server logs the value for that version only, and
does so even if it is unchanged, which bars every earlier request. On `ABORTED` the command reads the version again.

**Test.** `test_a_delayed_setting_cannot_follow_a_later_one`, in `Remote.Failover`.
