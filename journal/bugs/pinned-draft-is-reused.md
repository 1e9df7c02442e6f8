# A pin on a draft holds nothing (open)

**Found by** a tester of pins.

**Symptom.** `Processor::pin` accepts a draft's block. If the draft is then dropped, for example after a lost race, its memory is reused under the pin.

**Cause.** `Pinner::take` does not look at the block's state, and a dropped draft is freed with no look at the pins.

**Fix.** None has been made. A pin on a draft could be refused as `invalid`.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
