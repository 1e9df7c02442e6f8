# Running clients stopped when the authority was replaced

- **Found by:** a tester of the clients.
- **Symptom:** After the last step of `certificates rotate`, a watch exited and Python raised, though their folder had new credentials.
- **Cause:** Both clients read the folder once.
- **Fix:** They read it again each second while they are used, and at once after `UNAUTHENTICATED`, and dial anew if it has changed and is whole.
- **Test:** tests/cases/remote/running-clients-end-with-the-old-authority.
- **Cost:** Four small reads a second.
