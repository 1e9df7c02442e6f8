#pragma once

namespace gracetree::host {

// From now on, a processor that the calling thread makes, or uses while the door is closed, becomes
// Admission::exempt. For the thread on which a replica applies the log with processors of its own making.
void exempt_this_thread() noexcept;

// From now on, the calling thread takes no signal while a safe point pauses it. For a thread whose handlers
// read with no interrupt of their own, since it is outside every section then.
void block_signals_in_pauses() noexcept;

// From now on, any one thread at a time may use a processor that the calling thread makes, in a domain with
// Sharing::never_yield. The maker still destroys it, and only the maker's end counts as its death.
void lend_this_threads_processors() noexcept;
bool lends_processors() noexcept;

}  // namespace gracetree::host
