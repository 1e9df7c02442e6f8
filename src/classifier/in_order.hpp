// Work on a stream of pieces, done by several threads and taken up in the stream's order.
#pragma once

#include <deque>
#include <functional>

#include "classifier/threads.hpp"

namespace gracetree::classifier {

// The threads for the pieces of an image. A small one is not worth starting any.
constexpr unsigned threads_for_image(unsigned threads, std::uint64_t rules) {
  return rules < 4096 ? 1 : threads;
}

// `take` runs on the caller's thread, inside add() or finish(), which also pass on a piece's exception. The
// destructor waits for the pieces that are running.
template <typename Result>
class InOrder {
 public:
  InOrder(unsigned threads, std::function<void(Result)> take)
      : threads_(threads_for(threads, kMostThreads)), take_(std::move(take)) {
    // A core whose piece ends before the oldest would otherwise stand idle.
    if (threads == 0 && threads_ > 1) threads_ = std::min(2 * threads_, kMostThreads);
  }

  // A piece should take a millisecond or more, since it gets a thread of its own. With no thread to be had,
  // it runs on the caller's.
  template <typename Work>
  void add(Work work) {
    if (running_.size() >= threads_) take_oldest();
    running_.emplace_back(CoreList{}, std::move(work), threads_ > 1);
  }

  void finish() {
    while (!running_.empty()) take_oldest();
  }

 private:
  // The caller's thread, which takes up every piece, keeps no more busy.
  static constexpr unsigned kMostThreads = 32;

  void take_oldest() {
    Task<Result> oldest = std::move(running_.front());
    running_.pop_front();
    take_(oldest.get());
  }

  unsigned threads_;
  std::function<void(Result)> take_;
  std::deque<Task<Result>> running_;
};

}  // namespace gracetree::classifier
