// What goes wrong inside the audit's own replica, as it may in an application's.
#pragma once

#include "client.hpp"

namespace gracetree::audit {

// A slow disk or a crowded core: for a time, a replica falls behind the log that its agent has received.
class Lag {
 public:
  explicit Lag(const Client& client) : until_(now() + client.number("lag_ms") * 1'000'000) {}
  void strike() {
    if (now() > until_ || now() < next_) return;
    sleep_us(150'000);
    next_ = now() + 3'000'000;
  }

 private:
  Word until_;
  Word next_ = 0;
};

// On the director's order, a replica throws for a time, blocks for a time, or has room for only a few more
// records until the first of those is released.
class Failures {
 public:
  void obey(const Order& order) {
    const Word until = now() + order.milliseconds * 1'000'000;
    if (order.verb == "throw") throws_until_ = until;
    if (order.verb == "block") blocks_until_ = until;
    if (order.verb == "shrink") shrinks_ = true;
  }

  // Before a record is applied.
  void strike(Word position) {
    while (now() < blocks_until_) sleep_us(1000);
    if (now() < throws_until_) throw Error("the audit's replica fails");
    if (shrinks_.exchange(false)) first_held_ = position;
    if (released_ < first_held_ && position > first_held_ + kRoom) throw Error("the audit's replica is full");
  }

  void note_released(Word through) { released_ = through; }

 private:
  static constexpr Word kRoom = 500;  // positions, which is several batches

  std::atomic<Word> throws_until_{0};
  std::atomic<Word> blocks_until_{0};
  std::atomic<bool> shrinks_{false};
  Word first_held_ = 0;
  Word released_ = 0;
};

}  // namespace gracetree::audit
