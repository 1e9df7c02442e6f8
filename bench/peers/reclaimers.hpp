// Deferred frees for the schemes that offer only grace periods.
//
// A token scheme has `Token start()` and a `bool done(Token)` that does not wait.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "harness/runner/clock.hpp"
#include "peers/scheme.hpp"

namespace gracetree::peers {

using Token = std::uint64_t;

struct Pending {
  Retired retired;
  Token token;
};

// Frees from the front of `queue` while their grace periods are over.
template <class Tokens>
void reclaim_done(Tokens& tokens, const Setup& setup, std::deque<Pending>& queue) {
  for (; !queue.empty() && tokens.done(queue.front().token); queue.pop_front()) {
    setup.reclaim(queue.front().retired);
  }
}

// Each writer frees what it retired, as gracetree's writers do. No other thread runs.
template <class Tokens>
class Inline : public Tokens {
 public:
  explicit Inline(Setup setup) : Tokens(setup.max_threads), setup_(std::move(setup)) {}

  class Retirer {
   public:
    explicit Retirer(Inline& scheme) : scheme_(scheme) {}
    ~Retirer() {
      while (collect() != 0) std::this_thread::sleep_for(kPollInterval);
    }
    void retire(const Retired& retired) { queue_.push_back({retired, scheme_.start()}); }
    std::size_t collect() {
      reclaim_done(scheme_, scheme_.setup_, queue_);
      return queue_.size();
    }

   private:
    Inline& scheme_;
    std::deque<Pending> queue_;
  };

 private:
  Setup setup_;
};

enum class Pace : std::uint8_t { kPoll, kSpin };

// One thread frees for all writers. Over a scheme with no tokens, it waits one grace period for each batch.
template <class Base, Pace kPace = Pace::kPoll>
class Threaded : public Base {
  static constexpr bool kHasTokens = requires(Base & base) { base.start(); };

 public:
  explicit Threaded(Setup setup) : Base(setup.max_threads), setup_(std::move(setup)) {}
  ~Threaded() {
    stop_.store(true);
    thread_.join();
  }

  class Retirer {
   public:
    explicit Retirer(Threaded& scheme) : scheme_(scheme) {}
    void retire(const Retired& retired) {
      Token token = 0;
      if constexpr (kHasTokens) token = scheme_.start();
      auto* const node = new Node{{retired, token}, scheme_.newest_.load(std::memory_order_relaxed)};
      while (!scheme_.newest_.compare_exchange_weak(node->next, node)) continue;
    }
    std::size_t collect() { return 0; }

   private:
    Threaded& scheme_;
  };

 private:
  struct Node {
    Pending pending;
    Node* next;
  };

  void take(std::deque<Pending>& queue) {
    if (newest_.load(std::memory_order_relaxed) == nullptr) return;
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      queue.push_back(oldest->pending);
      delete std::exchange(oldest, oldest->next);
    }
  }

  void run() {
    setup_.on_thread_start();
    workload::use_exact_timers();
    std::deque<Pending> queue;
    for (bool last = false; !last || !queue.empty();) {
      last = stop_.load();
      take(queue);
      if constexpr (kHasTokens) {
        reclaim_done(*this, setup_, queue);
      } else if (!queue.empty()) {
        this->synchronize();
        for (; !queue.empty(); queue.pop_front()) setup_.reclaim(queue.front().retired);
      }
      if (kPace == Pace::kSpin) {
        workload::spin_hint();
      } else {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }

  Setup setup_;
  std::atomic<bool> stop_{false};
  alignas(128) std::atomic<Node*> newest_{nullptr};
  std::thread thread_{[this] { run(); }};
};

}  // namespace gracetree::peers
