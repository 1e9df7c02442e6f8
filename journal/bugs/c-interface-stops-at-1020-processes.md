# The 1,021st process could not open a domain

**Cause** Each process's housekeeper held one of 1,024 service places for life, though only one works at a time.

**Fix** Past the first 768, a housekeeper takes a place only while it works. Every process can still keep house when the others are stopped,
and the remaining places stay free for handler threads.

**Test** `tests/cases/api/c-interface-stops-at-1020-processes`.
