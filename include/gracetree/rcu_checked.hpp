// The standard locks on an rcu_domain, in a build with GRACETREE_CHECKED. <gracetree/rcu.hpp> includes this.
//
// A region belongs to the thread that opened it. If a coroutine or fiber carries its lock to another thread,
// unlock() there would end one of that thread's regions, and the domain cannot tell. So these locks remember
// their thread, and end the program on another.
//
// They have the sizes of the usual ones and no symbols, so checked and unchecked files can be linked
// together.
#pragma once

#include <cstdlib>
#include <mutex>

#include "gracetree/rcu.hpp"

// NOLINTBEGIN(cert-dcl58-cpp): a standard template may be specialised for a type of one's own
template <>
class std::lock_guard<gracetree::rcu_domain> {
 public:
  using mutex_type = gracetree::rcu_domain;

  [[gnu::always_inline]] explicit lock_guard(mutex_type& domain) noexcept { domain.lock(); }
  [[gnu::always_inline]] lock_guard(mutex_type& /*domain*/, adopt_lock_t /*unused*/) noexcept {}
  [[gnu::always_inline]] ~lock_guard() { gracetree::compat::unlock_as(thread_); }
  lock_guard(const lock_guard&) = delete;
  lock_guard& operator=(const lock_guard&) = delete;

 private:
  const void* thread_ = gracetree::compat::this_thread();
};

template <>
class std::scoped_lock<gracetree::rcu_domain> {
 public:
  using mutex_type = gracetree::rcu_domain;

  [[gnu::always_inline]] explicit scoped_lock(mutex_type& domain) noexcept : guard_(domain) {}
  [[gnu::always_inline]] explicit scoped_lock(adopt_lock_t adopt, mutex_type& domain) noexcept
      : guard_(domain, adopt) {}
  [[gnu::always_inline]] ~scoped_lock() = default;
  scoped_lock(const scoped_lock&) = delete;
  scoped_lock& operator=(const scoped_lock&) = delete;

 private:
  lock_guard<mutex_type> guard_;
};

// Where the usual one would throw, this one aborts, since the program may be built without exceptions.
template <>
class std::unique_lock<gracetree::rcu_domain> {
 public:
  using mutex_type = gracetree::rcu_domain;

  [[gnu::always_inline]] unique_lock() noexcept = default;
  [[gnu::always_inline]] unique_lock(mutex_type& /*domain*/, defer_lock_t /*unused*/) noexcept
      : thread_(gracetree::compat::this_thread()) {}
  [[gnu::always_inline]] unique_lock(mutex_type& domain, adopt_lock_t /*unused*/) noexcept
      : unique_lock(domain, defer_lock) {
    owns_ = true;
  }
  [[gnu::always_inline]] explicit unique_lock(mutex_type& domain) : unique_lock(domain, defer_lock) {
    lock();
  }
  [[gnu::always_inline]] unique_lock(mutex_type& domain, try_to_lock_t /*unused*/) : unique_lock(domain) {}
  [[gnu::always_inline]] unique_lock(unique_lock&& other) noexcept { swap(other); }
  [[gnu::always_inline]] unique_lock& operator=(unique_lock&& other) noexcept {
    unique_lock(std::move(other)).swap(*this);
    return *this;
  }
  [[gnu::always_inline]] ~unique_lock() {
    if (owns_) gracetree::compat::unlock_as(thread_);
  }

  [[gnu::always_inline]] void lock() {
    if (thread_ == nullptr || owns_) std::abort();
    mutex()->lock();
    thread_ = gracetree::compat::this_thread();
    owns_ = true;
  }
  [[gnu::always_inline]] bool try_lock() {
    lock();
    return true;
  }
  [[gnu::always_inline]] void unlock() {
    if (!std::exchange(owns_, false)) std::abort();
    gracetree::compat::unlock_as(thread_);
  }
  [[gnu::always_inline]] void swap(unique_lock& other) noexcept {
    std::swap(thread_, other.thread_);
    std::swap(owns_, other.owns_);
  }
  [[gnu::always_inline]] mutex_type* release() noexcept {
    mutex_type* const domain = mutex();
    thread_ = nullptr;
    owns_ = false;
    return domain;
  }
  [[gnu::always_inline]] mutex_type* mutex() const noexcept {
    return thread_ != nullptr ? &gracetree::rcu_default_domain() : nullptr;
  }
  [[gnu::always_inline]] bool owns_lock() const noexcept { return owns_; }
  [[gnu::always_inline]] explicit operator bool() const noexcept { return owns_; }

 private:
  const void* thread_ = nullptr;  // null if it has no domain
  bool owns_ = false;
};
// NOLINTEND(cert-dcl58-cpp)
