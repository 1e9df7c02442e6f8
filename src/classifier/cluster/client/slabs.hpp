// Room for short-lived objects that one thread makes and another ends, in about the same order. The allocator
// takes longer over such an object than the client does over the rest of a change: see
// journal/path-of-a-change.md.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

namespace gracetree::classifier {

// Thread-safe. A slab is freed once each of its places has been taken from, or is known to stay unused.
template <typename Value>
class Slabs {
  static constexpr std::size_t kPlaces = 256;

  struct Slab {
    std::array<Value, kPlaces> values;
    std::atomic<std::size_t> open{kPlaces};

    void close(std::size_t places) {
      if (open.fetch_sub(places) == places) delete this;
    }
  };

 public:
  // Small enough for a std::function to hold without allocating.
  class Place {
   public:
    // Exactly one copy of a place must make this call, once.
    Value take() const {
      Value value = std::move(slab_->values[index_]);
      slab_->close(1);
      return value;
    }

   private:
    friend Slabs;
    Place(Slab* slab, std::size_t index) : slab_(slab), index_(index) {}

    Slab* slab_;
    std::size_t index_;
  };

  Slabs() = default;
  Slabs(const Slabs&) = delete;
  Slabs& operator=(const Slabs&) = delete;
  ~Slabs() {
    if (used_ < kPlaces) slab_->close(kPlaces - used_);
  }

  Place put(Value&& value) {
    const std::lock_guard lock(mutex_);
    if (used_ == kPlaces) {
      slab_ = new Slab;
      used_ = 0;
    }
    slab_->values[used_] = std::move(value);
    return {slab_, used_++};
  }

 private:
  std::mutex mutex_;  // Guards the rest.
  Slab* slab_ = nullptr;
  std::size_t used_ = kPlaces;
};

}  // namespace gracetree::classifier
