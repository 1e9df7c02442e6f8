# A falsely fenced host that was also revoked kept its readers (N14)

**Found by** a reader of the code; it was a stated limit.

**Symptom.** No member would speak to it, so it never learnt of the fence, and no `breach` was reported.

**Cause.** A revoked certificate was refused at the greeting.

**Fix.** The root reads one message from such a host. If that asks to attach a fenced incarnation of its own name, the root
reports the breach and answers that it is fenced. In every case it then hangs up.

**Test.** `Certificates.AHostThatWasFencedByMistakeIsToldThoughItIsRevoked`.

**Cost.** None expected.
