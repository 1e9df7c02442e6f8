# A pin on a draft holds nothing

**Found by** a tester of pins.

**Symptom.** `Processor::pin` accepts a draft's block. If the draft is then dropped, for example after a lost race, its memory is reused under the pin.

**Cause.** `Pinner::take` does not look at the block's state, and a dropped draft is freed with no look at the pins.

**Fix.** A pin on a free block, or on a draft of the same processor, is refused as `invalid`. Another writer's draft may already be in a slot, so it is allowed.

**Test.** The case of this name.

**Cost.** Each pin reads the block's state.
