#pragma once

namespace gracetree::host {

// From now on, a processor that the calling thread makes, or uses while the door is closed, becomes
// Admission::exempt. For the thread on which a replica applies the log with processors of its own making.
void exempt_this_thread() noexcept;

// From now on, the calling thread takes no signal while a safe point pauses it. For a thread whose handlers
// read with no interrupt of their own, since it is outside every section then.
void block_signals_in_pauses() noexcept;

}  // namespace gracetree::host
