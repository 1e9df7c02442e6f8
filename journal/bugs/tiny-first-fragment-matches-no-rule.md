# A tiny first fragment matched no rule

**Found by** a tester of rule files and commands.

**Symptom.** A TCP fragment of 8 bytes got answer 0. In a padded frame its flags were read from the padding.

**Cause.** Reads were bounded by the capture, and not by the datagram's length.

**Fix.** They stop at the end of the datagram. Flags past it are unknown, and a packet that ends before its ports is judged as a later
fragment.

**Test.** `tests/cases/classifier/tiny-first-fragment-matches-no-rule`, and `Captures.NothingIsReadFromPastADatagramsEnd`.

**Cost.** None expected.
