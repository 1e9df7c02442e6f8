// Threads that run posted work. asio::thread_pool's constructor hangs if one of its threads cannot be made.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <vector>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {

class ThreadPool {
 public:
  /// Throws std::system_error if a thread cannot be made.
  ThreadPool(const char* name, std::size_t count) {
    threads_.reserve(count);
    try {
      while (threads_.size() < count) threads_.push_back(start_thread(name, [this] { io_.run(); }));
    } catch (const std::system_error&) {
      stop();
      throw;
    }
  }
  /// Waits for the work that has begun, and drops the rest.
  ~ThreadPool() { stop(); }

  template <typename Work>
  void post(Work work) {
    asio::post(io_, std::move(work));
  }

 private:
  void stop() {
    io_.stop();
    for (auto& thread : threads_) thread.join();
  }

  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> guard_{io_.get_executor()};
  std::vector<std::thread> threads_;
};

}  // namespace gracetree::cluster
