// Bounds the memory that a server's calls hold for rules.
//
// One share at a time may pass the limit, and is then not counted. So the largest call that a host can take
// always runs, and shares that each hold a part never wait for each other for good.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace gracetree::remote {

class MemoryBudget {
 public:
  // A share of up to this much is not counted, so small calls never wait.
  static constexpr std::uint64_t kFreeBytes = 1 << 20;

  explicit MemoryBudget(std::uint64_t limit) : limit_(limit) {}

  std::uint64_t limit() const { return limit_; }
  // Whether a share waits for room, or has been refused since the last call.
  bool take_shortage();

  // For one thread.
  class Share {
   public:
    explicit Share(MemoryBudget& budget) : budget_(budget) {}
    ~Share() { static_cast<void>(hold(0)); }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;

    // Makes the share that large. Waits for room until the stop, or until no other share has advanced for
    // `patience`, and then returns false.
    [[nodiscard]] bool hold(std::uint64_t bytes, std::chrono::milliseconds patience = {},
                            const std::stop_token& stop = {});
    std::uint64_t bytes() const { return bytes_; }
    // Tells those who wait that this share's call advances.
    void note_progress();

   private:
    MemoryBudget& budget_;
    std::uint64_t bytes_ = 0;
  };

 private:
  const std::uint64_t limit_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any released_;
  std::uint64_t counted_ = 0;
  const Share* uncounted_ = nullptr;
  std::uint64_t advances_ = 0;
  std::size_t waiting_ = 0;
  bool has_refused_ = false;
};

}  // namespace gracetree::remote
