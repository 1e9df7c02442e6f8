// Concurrency Kit's ck_epoch: each writer defers on its own record, and polls it.
#pragma once

extern "C" {
#include <ck_pr.h>
// ck_stack.h relies on C's implicit conversion from void*.
#define ck_pr_fas_ptr(target, value) (static_cast<ck_stack_entry*>(ck_pr_fas_ptr(target, value)))
#include <ck_epoch.h>
#undef ck_pr_fas_ptr
}

#include <deque>
#include <vector>

#include "peers/scheme.hpp"
#include "peers/thread_table.hpp"

namespace gracetree::peers {

class Ck {
  // A record stays on the library's list for good, so each is registered only the first time it is used.
  class Record {
   public:
    explicit Record(Ck& scheme)
        : scheme_(scheme), id_(scheme.ids_.take()), record_(scheme.records_.get() + id_) {
      if (record_->global == nullptr) ck_epoch_register(&scheme.epoch_, record_, nullptr);
    }
    Record(const Record&) = delete;
    ~Record() { scheme_.ids_.give_back(id_); }
    ck_epoch_record_t* get() const { return record_; }

   private:
    Ck& scheme_;
    unsigned id_;
    ck_epoch_record_t* record_;
  };

 public:
  explicit Ck(Setup setup)
      : setup_(std::move(setup)),
        records_(zeroed_huge_memory<ck_epoch_record_t>(2 * sizeof(ck_epoch_record_t) * setup_.max_threads)),
        ids_(2 * setup_.max_threads) {
    ck_epoch_init(&epoch_);
  }

  void synchronize() { ck_epoch_synchronize_wait(&epoch_, nullptr, nullptr); }

  class Reader {
   public:
    explicit Reader(Ck& scheme) : record_(scheme) {}
    void online() {}
    void offline() {}
    void enter() { ck_epoch_begin(record_.get(), nullptr); }
    void leave() { ck_epoch_end(record_.get(), nullptr); }

   private:
    Record record_;
  };

  class Retirer {
   public:
    explicit Retirer(Ck& scheme) : setup_(scheme.setup_), record_(scheme) {}
    ~Retirer() { ck_epoch_barrier(record_.get()); }
    void retire(const Retired& retired) {
      if (spare_.empty()) spare_.push_back(&nodes_.emplace_back());
      Node* const node = spare_.back();
      spare_.pop_back();
      *node = {{}, this, retired};
      ck_epoch_call(record_.get(), &node->entry, &run);
    }
    std::size_t collect() {
      if (spare_.size() != nodes_.size()) ck_epoch_poll(record_.get());
      return nodes_.size() - spare_.size();
    }

   private:
    struct Node {
      ck_epoch_entry_t entry;
      Retirer* owner;
      Retired retired;
    };
    static void run(ck_epoch_entry_t* entry) {
      auto* const node = reinterpret_cast<Node*>(entry);
      node->owner->setup_.reclaim(node->retired);
      node->owner->spare_.push_back(node);
    }

    const Setup& setup_;
    Record record_;
    std::deque<Node> nodes_;
    std::vector<Node*> spare_;
  };

 private:
  Setup setup_;
  HugeMemory<ck_epoch_record_t> records_;
  ThreadIds ids_;
  alignas(128) ck_epoch_t epoch_{};
};

}  // namespace gracetree::peers
