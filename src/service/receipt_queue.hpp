// Puts the receipts of a stream of changes in order, and bounds how many changes are under way.
#pragma once

#include <condition_variable>
#include <deque>

#include "service/service.hpp"

namespace gracetree::service {

// One thread adds places, any fills them, and one takes them.
class ReceiptQueue {
 public:
  // Waits while the window is full. Throws if the taker has closed the queue.
  std::uint64_t add(std::span<const classifier::RuleEdit> change) {
    std::size_t edits = change.size();
    for (const classifier::RuleEdit& edit : change) edits += edit.details ? edit.details->size() / 32 : 0;
    std::unique_lock lock(mutex_);
    has_room_.wait(lock,
                   [this] { return (waiting_.size() < kWindow && edits_ < kEditsInWindow) || closed_; });
    if (closed_) throw std::runtime_error("cannot write the output");
    waiting_.push_back({.edits = edits});
    edits_ += edits;
    return first_ + waiting_.size() - 1;
  }

  void fill(std::uint64_t place, ChangeReceipt receipt) {
    const std::lock_guard lock(mutex_);
    waiting_[place - first_].receipt = std::move(receipt);
    if (place == first_) has_verdict_.notify_one();
  }

  // No more will be added.
  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    has_verdict_.notify_one();
    has_room_.notify_one();
  }

  // The verdicts that are next in order. Empty once all are taken.
  std::vector<ChangeReceipt> take() {
    std::unique_lock lock(mutex_);
    has_verdict_.wait(lock,
                      [this] { return waiting_.empty() ? closed_ : waiting_.front().receipt.has_value(); });
    std::vector<ChangeReceipt> ready;
    for (; !waiting_.empty() && waiting_.front().receipt; waiting_.pop_front(), ++first_) {
      ready.push_back(std::move(*waiting_.front().receipt));
      edits_ -= waiting_.front().edits;
    }
    has_room_.notify_one();
    return ready;
  }

 private:
  // Changes without a verdict. The agent holds them back, in order, while the cluster has no room.
  static constexpr std::size_t kWindow = 16 * 1024;
  // Their edits, of under 64 bytes each; one with details counts as several. The client refuses at once what
  // would leave over 32 MiB unanswered.
  static constexpr std::size_t kEditsInWindow = 256 * 1024;

  struct Place {
    std::size_t edits = 0;
    std::optional<ChangeReceipt> receipt;
  };

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::condition_variable has_verdict_;
  std::deque<Place> waiting_;
  std::size_t edits_ = 0;
  std::uint64_t first_ = 0;
  bool closed_ = false;
};

}  // namespace gracetree::service
