// A pin keeps one block after the section that found it has ended.
//
//   Pin pin;
//   {
//     const Guard section(self);
//     pin = self.pin(slot.load());
//   }
//   co_await reply;           // every other block is freed as usual meanwhile
//   use(*pin.as<Route>());    // on any thread of this process
//
// Limits: the domain was created with Options::allow_pins, and has at most kMaxPins at a time.
// Costs: taking a pin is one compare-and-swap and releasing it is one store, on a cache line that other
// threads seldom use. While a domain has pins, each batch of frees reads them all.
#pragma once

#include <utility>

#include "gracetree/types.hpp"

namespace gracetree {

namespace host {
class Pinner;
}

// Made by Processor::pin(). It may move to any thread of the process, and may outlive its processor and that
// processor's thread. It must not outlive the last copy of the Domain. If the process dies, its pins are
// released. In the child of a fork(), a pin protects nothing.
class Pin {
 public:
  Pin() = default;
  Pin(Pin&& other) noexcept { *this = std::move(other); }
  Pin& operator=(Pin&& other) noexcept {
    if (this == &other) return *this;
    release();
    record_ = std::exchange(other.record_, nullptr);
    usable_ = other.usable_;
    data_ = std::exchange(other.data_, nullptr);
    ref_ = std::exchange(other.ref_, {});
    status_ = std::exchange(other.status_, Status::ok);
    return *this;
  }
  ~Pin() { release(); }

  explicit operator bool() const noexcept { return record_ != nullptr; }
  // Why Processor::pin() gave an empty pin.
  Status status() const noexcept { return status_; }
  Ref ref() const noexcept { return ref_; }
  // The block, or null if the pin is empty.
  template <class T>
  const T* as() const noexcept {
    return reinterpret_cast<const T*>(data_);
  }

  // Leaves the pin empty. If the block has been retired and has no other pin, a housekeeper then frees it.
  void release() noexcept {
    if (record_ != nullptr) clear();
  }

 private:
  friend class host::Pinner;
  void clear() noexcept;

  std::atomic<std::uint64_t>* record_ = nullptr;
  const bool* usable_ = nullptr;
  const std::byte* data_ = nullptr;
  Ref ref_;
  Status status_ = Status::ok;
};

}  // namespace gracetree
