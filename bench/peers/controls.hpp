// The two designs that fail at scale, each as well made as its failure allows.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "host/os/steps.hpp"
#include "peers/reclaimers.hpp"
#include "peers/thread_table.hpp"

namespace gracetree::peers {

using host::Access;
using host::touch;

// Every online reader watches one word, and counts itself out of it once in each grace period.
class FlatCounter {
  // One grace period at a time: `number` is the latest, and it is over when `awaited` is 0.
  struct Word {
    std::uint64_t awaited : 17;
    std::uint64_t online : 17;
    std::uint64_t number : 30;
  };

 public:
  explicit FlatCounter(unsigned /*max_threads*/) {}

  Token start() {
    // Orders the unlink before this load. Pairs with the change of the word in online() and leave().
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const Token token = Token{word_.load().number} + 1;
    done(token);
    return token;
  }
  bool done(Token token) {
    touch(&word_, Access::read);
    for (Word word = word_.load();;) {
      const Token finished = Token{word.number} - (word.awaited == 0 ? 0 : 1);
      if (static_cast<std::int64_t>((finished - token) << 34) >= 0) return true;
      if (word.awaited != 0) return false;
      Word next = word;
      next.awaited = word.online;
      ++next.number;
      touch(&word_, Access::write);
      if (word_.compare_exchange_weak(word, next)) word = next;
    }
  }
  void synchronize() {
    for (const Token token = start(); !done(token);) workload::spin_hint();
  }

  class Reader {
   public:
    explicit Reader(FlatCounter& scheme) : word_(scheme.word_) {}
    void online() { change(1); }
    void offline() { change(-1); }
    void enter() {}
    void leave() {
      touch(&word_, Access::read);
      if (word_.load(std::memory_order_acquire).number != passed_) change(0);
    }

   private:
    void change(int joining) {
      Word word = word_.load(std::memory_order_relaxed);
      Word next{};
      touch(&word_, Access::write);
      do {
        next = word;
        next.online += joining;
        if (joining <= 0 && word.number != passed_) --next.awaited;
      } while (!word_.compare_exchange_weak(word, next));
      passed_ = next.number;
    }

    std::atomic<Word>& word_;
    std::uint64_t passed_ = 0;
  };

 private:
  alignas(128) std::atomic<Word> word_{};
};

// A dyntick counter for each reader, odd while it is online. One thread samples them all in every grace
// period, then samples the holdouts again until they move.
class SingleScanner {
  struct alignas(64) Counter {
    std::atomic<std::uint64_t> value;
  };

 public:
  explicit SingleScanner(unsigned max_threads)
      : counters_(zeroed_huge_memory<Counter>(sizeof(Counter) * max_threads)),
        size_(max_threads),
        ids_(max_threads) {}

  void synchronize() {
    const std::scoped_lock lock(mutex_);
    begin_scan();
    while (!scan()) workload::spin_hint();
  }
  void begin_scan() {
    // Orders the unlink before the samples. Pairs with the increment in online().
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (unsigned id = 0; id < size_; ++id) {
      const std::atomic<std::uint64_t>& counter = counters_.get()[id].value;
      touch(&counter, Access::sample);
      if (const std::uint64_t sample = counter.load(); sample % 2 == 1)
        holdouts_.push_back({&counter, sample});
    }
    touch(&number_, Access::write);
    number_.fetch_add(1);
  }
  bool scan() {
    std::erase_if(holdouts_, [](const Holdout& holdout) {
      touch(holdout.counter, Access::sample);
      return holdout.counter->load() != holdout.sample;
    });
    return holdouts_.empty();
  }

  class Reader {
   public:
    explicit Reader(SingleScanner& scheme)
        : scheme_(scheme), id_(scheme.ids_.take()), counter_(scheme.counters_.get()[id_].value) {}
    Reader(const Reader&) = delete;
    ~Reader() { scheme_.ids_.give_back(id_); }
    void online() { count(1); }
    void offline() { count(1); }
    void enter() {}
    void leave() {
      touch(&scheme_.number_, Access::read);
      const std::uint64_t number = scheme_.number_.load(std::memory_order_acquire);
      if (std::exchange(passed_, number) != number) count(2);
    }

   private:
    void count(std::uint64_t steps) {
      touch(&counter_, Access::write);
      counter_.fetch_add(steps);
    }

    SingleScanner& scheme_;
    unsigned id_;
    std::atomic<std::uint64_t>& counter_;
    std::uint64_t passed_ = 0;
  };

 private:
  struct Holdout {
    const std::atomic<std::uint64_t>* counter;
    std::uint64_t sample;
  };

  HugeMemory<Counter> counters_;
  unsigned size_;
  ThreadIds ids_;
  std::mutex mutex_;
  std::vector<Holdout> holdouts_;
  alignas(128) std::atomic<std::uint64_t> number_{0};
};

}  // namespace gracetree::peers
