// The domains behind the default domain, and the grace periods that cover them all.
//
// A domain takes memory for all its places at once, so a larger one is added to the chain only when the
// others are full. A grace period is one of each. Domains are never destroyed, so that static destructors and
// threads that outlive main() can still use them.
#pragma once

#include <functional>

#include "gracetree/processor.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::compat::domain_chain {

// A processor for the calling thread, in any domain that has room. Null if malloc() fails.
Processor* take_place(const char* name);

// A section that needs no processor and no memory, for a thread that is making or destroying its own, or has
// just forked. Grace periods wait until none is open, so they must be few and short.
void open_fallback_section() noexcept;
void close_fallback_section() noexcept;
// The same for a section that may last, and is then named as a stall, with this literal as the evidence.
// synchronize() ends even if such sections always overlap.
void open_watched_section(const char* evidence) noexcept;
void close_watched_section() noexcept;

// False if a domain was at its cap, and took the deleter uncounted.
bool schedule(std::function<void()>&& deleter, std::size_t bytes, const void* object);
Status synchronize();
Status barrier();
// The library's own wait for the pending deleters. Unlike a barrier, it lets none begin during exit().
// Returns at once to a caller that may not wait.
void await_deleters(std::chrono::nanoseconds limit);

// The first domain's, which is the one that can have a name.
const Domain& first_domain();
const Options& options();
const host::ServiceCores& service_cores();

// If no thread can be had now, a later call tries again.
void start_threads();
// Does nothing to a domain with a deleter pending.
void stop_idle_threads() noexcept;
bool has_pending() noexcept;
bool exist() noexcept;
// In the child of a fork(), which starts over. Deleters that were pending stay the parent's.
void forget() noexcept;

}  // namespace gracetree::compat::domain_chain
