# A load's file can crowd its own host's heartbeats out of a very slow uplink

**Found by** The test of `load-refused-through-a-slow-uplink.md`.

**Symptom** At 80 kbit/s with a queue of 5 kB, a load is refused with "the loader fell silent", and the host may be named silent. Nothing is changed.

**Cause** Files have connections of their own. They fill the link's queue, and the lost heartbeats are sent again too late.

**Fix** [Pacing files](../paced-files.md) ended the silences at 300 kbit/s. Three more changes end them at 40:

- A file's window starts at 1 KiB. On a near link it grows slowly at first, since a shaper lets its first kilobytes through at once. TLS records are no larger than the window.
- A coordinator stays with the file's origin for as long as bytes come.
- The other coordinators wait behind that one for as long as it gets bytes. They used to turn to the origin too.

**Test** `tests/cases/store/load-crowds-out-heartbeats`.

**Cost** A file takes three more round trips on a far link, and more on a near one.
