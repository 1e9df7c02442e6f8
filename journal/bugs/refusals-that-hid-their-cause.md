# Two refusals hid their cause

**A removed host** said only that no root could be reached, since its peers closed each connection without a word. They now first send the reason, which its status and its log show.
So does a host whose certificate is revoked. The case `watch-names-a-host-by-its-id` checks the first.

**A remote `tables create`** by a client that is no administrator blamed the table "main". Each change needs a session, and the command began one for its default table.
Creating or deleting a table now begins a session for no table. `Remote.Rights` checks the words.
