#pragma once

namespace gracetree::host {

// From now on, a processor that the calling thread makes, or uses while the door is closed, becomes
// Admission::exempt. For the thread on which a replica applies the log with processors of its own making.
void exempt_this_thread() noexcept;

}  // namespace gracetree::host
