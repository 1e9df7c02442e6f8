// Callbacks that wait for positions. A writer adds them in rising order, which takes no allocation of its
// own.
#pragma once

#include <deque>
#include <map>

#include "cluster/io/thread.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

class Waiters {
 public:
  struct Callback {
    Client::Done call;

    void operator()(const Receipt& receipt) const {
      call(receipt);
      end_forked_child();
    }
  };
  struct Waiter {
    Position position{};
    Callback done;
  };

  void add(Position position, Client::Done&& done) {
    if (empty() || rising_.back().position <= position) {
      rising_.push_back({position, {std::move(done)}});
    } else {
      others_.emplace(position, std::move(done));
    }
  }

  [[nodiscard]] bool empty() const { return rising_.empty(); }
  /// These two need a waiter. Those of one position leave in the order in which they came.
  [[nodiscard]] Position lowest() const {
    return lowest_is_rising() ? rising_.front().position : others_.begin()->first;
  }
  Waiter take_lowest() {
    if (!lowest_is_rising()) {
      auto node = others_.extract(others_.begin());
      return {node.key(), {std::move(node.mapped())}};
    }
    Waiter waiter = std::move(rising_.front());
    rising_.pop_front();
    return waiter;
  }

 private:
  [[nodiscard]] bool lowest_is_rising() const {
    return others_.empty() || rising_.front().position <= others_.begin()->first;
  }

  std::deque<Waiter> rising_;
  std::multimap<Position, Client::Done> others_;  // All lie before the last of rising_.
};

}  // namespace gracetree::cluster
