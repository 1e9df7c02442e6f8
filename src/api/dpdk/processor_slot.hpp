// Room for one id's Processor.
//
// A variable's bytes point to the processor's watch, and may be moved back to their address at any time after
// the handle has ended. So a slot is never freed, and while it is empty it holds a watch that is always due.
#pragma once

#include <memory>

#include "gracetree/processor.hpp"
#include "gracetree/watch.h"

namespace gracetree::dpdk {

class ProcessorSlot {
 public:
  ProcessorSlot() noexcept : watch_(empty_watch()) {}
  ~ProcessorSlot() { clear(); }
  ProcessorSlot(const ProcessorSlot&) = delete;
  ProcessorSlot& operator=(const ProcessorSlot&) = delete;

  static ProcessorSlot& of(gracetree_watch* watch) noexcept {
    return *reinterpret_cast<ProcessorSlot*>(watch);
  }
  // A Processor begins with its watch.
  gracetree_watch* watch() noexcept { return reinterpret_cast<gracetree_watch*>(this); }
  bool is_empty() noexcept { return static_cast<const void*>(watch()->started) == &kNever; }
  Processor& processor() noexcept { return processor_; }

  void fill(const Domain& domain, const std::string& name) try {
    std::construct_at(&processor_, domain, name);
  } catch (...) {
    std::construct_at(&watch_, empty_watch());
    throw;
  }

  void clear() noexcept {
    if (is_empty()) return;
    std::destroy_at(&processor_);
    std::construct_at(&watch_, empty_watch());
  }

 private:
  static constexpr std::uint64_t kNever = ~std::uint64_t{0};

  static gracetree_watch empty_watch() noexcept { return {.started = &kNever}; }

  union {
    Processor processor_;
    gracetree_watch watch_;
  };
};

}  // namespace gracetree::dpdk
