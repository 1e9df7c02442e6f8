# Expedited calls filled a client's window, and its records were refused

**Found by** A reader of the client's code.

**Symptom** For 0.5 s after a refusal for overload, a client with many calls of `synchronize` in flight refused all of its
own records, though none was waiting. Such calls are promised to use none of its share.

**Cause** The window counted every request.

**Fix** It counts only records.

**Test** `ClientWindow.CallsOfSynchronizeUseNoneOfIt`.

**Cost** One bit for each request in flight.
