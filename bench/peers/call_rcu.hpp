#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "peers/scheme.hpp"

namespace gracetree::peers {

// Frees through call_rcu, with a worker for each writer.
template <class Flavour>
class CallRcu : public Flavour {
 public:
  explicit CallRcu(Setup setup) : Flavour(setup.max_threads), setup_(std::move(setup)) {}

  class Retirer {
   public:
    explicit Retirer(CallRcu& scheme) : setup_(scheme.setup_) {}
    ~Retirer() {
      if (worker_ == nullptr) return;
      while (freed_.load() != retired_) std::this_thread::sleep_for(kPollInterval);
      Flavour::kUseWorker(nullptr);
      Flavour::kFreeWorker(worker_);
    }
    void retire(const Retired& retired) {
      if (worker_ == nullptr) {
        worker_ = Flavour::kCreateWorker(0, -1);
        Flavour::kUseWorker(worker_);
      }
      ++retired_;
      Flavour::kCall(&(new Node{{}, this, retired})->head, &run);
    }
    std::size_t collect() { return 0; }

   private:
    struct Node {
      typename Flavour::Head head;
      Retirer* owner;
      Retired retired;
    };
    static void run(typename Flavour::Head* head) {
      const std::unique_ptr<Node> node(reinterpret_cast<Node*>(head));
      Retirer& owner = *node->owner;
      const std::uint64_t freed = owner.freed_.load(std::memory_order_relaxed);
      if (freed == 0) owner.setup_.on_thread_start();
      owner.setup_.reclaim(node->retired);
      owner.freed_.store(freed + 1, std::memory_order_release);
    }

    std::uint64_t retired_ = 0;
    typename Flavour::Worker* worker_ = nullptr;
    alignas(128) std::atomic<std::uint64_t> freed_{0};
    const Setup& setup_;
  };

 private:
  Setup setup_;
};

}  // namespace gracetree::peers
