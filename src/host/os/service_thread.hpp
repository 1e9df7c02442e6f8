// The library's own threads. They must run whatever the thread that happens to start them is like: pinned,
// real-time, or about to spin in a section that they have to report.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "host/os/own_thread.hpp"

namespace gracetree::host {

// Where a domain's threads run.
struct ServiceCores {
  std::vector<unsigned> list;
  bool named = false;  // by the program, so they hold even if the process is moved
};

// A thread that takes no signals, stays on `cores`, and has the ordinary scheduling policy and the nice value
// that the process began with, as far as the process has the right to them. Throws std::system_error.
OwnThread start_service(const char* name, const std::vector<unsigned>& cores, std::function<void()> body);
// The same on cores_not_left(), if another such thread is running. Without one, a process that was moved
// looks like one whose threads have pinned themselves, so the whole list is used.
OwnThread start_service(const char* name, const ServiceCores& cores, std::function<void()> body);
bool on_service_thread() noexcept;
// The same for work that the starter waits for, but it may wait for a grace period, and keeps the starter's
// priority unless that is real-time, so that background work stays so. With no `cores`, it has the starter's.
OwnThread start_worker(const std::vector<unsigned>& cores, std::function<void()> body);

// For stopping threads in exit(), which a signal handler may have called while its thread held the lock.
bool try_lock_briefly(std::unique_lock<std::mutex>& lock) noexcept;

// The cores for Options::housekeeping_cores. If none are asked for: those that the process had when the
// library was loaded, and any that its first thread or the caller has now. Throws Error if the process may
// not use one.
ServiceCores service_cores(const std::vector<unsigned>& asked);
// An operator can move every thread, as with `taskset -a`. These are the cores that the caller, the first
// thread or a service thread may still use. It is all of them if they were named, or for a real-time caller,
// on whose core a thread might never run. Under BulkWork, it is the caller's among them.
std::vector<unsigned> cores_not_left(const ServiceCores& cores);

}  // namespace gracetree::host
