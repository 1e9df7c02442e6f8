// The loop that a worker and its stand-in take turns to run.
#include "cluster/agent/event_loop.hpp"

#include <sys/resource.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <deque>
#include <fstream>
#include <future>
#include <random>

#include "cluster/support.hpp"
#include "host/os/threads.hpp"

namespace gracetree::cluster {
namespace {

class SharedLoop : public testing::Test {
 protected:
  SharedLoop() { loop_.share(true); }
  ~SharedLoop() override {
    loop_.stop();
    if (stand_in_.joinable()) stand_in_.join();
    closing_ = true;
    loop_.wake_worker_now();
    worker_.join();
  }

  void add_job(std::function<void()> job) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(std::move(job));
    }
    loop_.wake_worker();
  }

  /// The thread on which a handler runs now.
  std::thread::id server() {
    const auto id = std::make_shared<std::promise<std::thread::id>>();
    auto future = id->get_future();
    asio::post(loop_.io(), [id] { id->set_value(std::this_thread::get_id()); });
    return future.get();
  }

  void work() {
    const auto has_job = [this] {
      const std::lock_guard lock(mutex_);
      return !jobs_.empty() || closing_;
    };
    for (loop_.await_job(has_job); !closing_; loop_.await_job(has_job)) {
      std::unique_lock lock(mutex_);
      const auto job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
  }

  EventLoop loop_;
  asio::executor_work_guard<asio::io_context::executor_type> busy_{loop_.io().get_executor()};
  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  std::atomic<bool> closing_{false};
  std::string failure_;
  std::thread worker_{[this] { work(); }};
  std::thread stand_in_{[this] { failure_ = error_of([this] { loop_.run(); }); }};
};

TEST_F(SharedLoop, HandlersGoOnWhileAJobIsStuckAndReturnToTheWorker) {
  ASSERT_TRUE(eventually([&] { return server() == worker_.get_id(); }));
  std::atomic<bool> stuck{true};
  add_job([&] { eventually([&] { return !stuck; }); });
  EXPECT_TRUE(eventually([&] { return server() == stand_in_.get_id(); }));
  stuck = false;
  EXPECT_TRUE(eventually([&] { return server() == worker_.get_id(); }));
  loop_.share(false);
  EXPECT_TRUE(eventually([&] { return server() == stand_in_.get_id(); }));
}

TEST_F(SharedLoop, HandlersGoOnWhileTheFirstJobAfterAQuietSpellIsStuck) {
  ASSERT_TRUE(eventually([&] { return server() == worker_.get_id(); }));
  std::this_thread::sleep_for(std::chrono::milliseconds(1200));
  const auto stuck = std::make_shared<std::atomic<bool>>(true);
  add_job([stuck] { stuck->wait(true); });
  EXPECT_TRUE(eventually([&] { return server() == stand_in_.get_id(); }));
  *stuck = false;
  stuck->notify_one();
}

TEST_F(SharedLoop, NoHandlersOverlapAndNoJobIsLost) {
  constexpr int kRounds = 3000;
  std::mt19937 random(1);
  std::atomic<int> inside{0};
  std::atomic<int> finished{0};
  for (int round = 0; round < kRounds; ++round) {
    const auto pause = std::chrono::microseconds(random() % 50 == 0 ? 2000 : 0);
    if (random() % 100 == 0) loop_.share(random() % 4 != 0);
    asio::post(loop_.io(), [&, pause] {
      EXPECT_EQ(++inside, 1);
      add_job([&, pause] {
        std::this_thread::sleep_for(pause);
        asio::post(loop_.io(), [&] { ++finished; });
        loop_.finish_job([&] {
          EXPECT_EQ(++inside, 1);
          std::this_thread::yield();
          --inside;
          ++finished;
        });
      });
      std::this_thread::yield();
      --inside;
    });
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 200));
  }
  // Beside busy programs each yield takes several of their turns, so only a halt shows a lost job.
  for (int seen = 0; seen < 2 * kRounds; seen = finished)
    ASSERT_TRUE(eventually([&] { return finished > seen; })) << seen << " have finished";
  EXPECT_EQ(finished, 2 * kRounds);
}

/// In nanoseconds, or 0 if the kernel does not say.
std::uint64_t own_slice() {
  std::ifstream file("/proc/thread-self/sched");
  std::uint64_t slice = 0;
  for (std::string word; file >> word;) {
    if (word == "se.slice") file >> word >> slice;
  }
  return slice;
}

TEST_F(SharedLoop, RunsWithAShortSliceThatNewThreadsDoNotGet) {
  const std::uint64_t usual = own_slice();
  const auto shortened = std::async(std::launch::async, [] {
                           host::request_long_slice(std::chrono::microseconds(100));
                           return own_slice();
                         }).get();
  loop_.share(false);
  ASSERT_TRUE(eventually([&] { return server() == stand_in_.get_id(); }));
  const auto slices = std::make_shared<std::promise<std::pair<std::uint64_t, std::uint64_t>>>();
  auto future = slices->get_future();
  asio::post(loop_.io(), [slices] {
    slices->set_value({own_slice(), std::async(std::launch::async, own_slice).get()});
  });
  const auto [of_loop, of_child] = future.get();
  EXPECT_EQ(of_loop < usual, shortened < usual);  // Before Linux 6.12, no slice can be chosen.
  EXPECT_EQ(of_child, ::getpriority(PRIO_PROCESS, 0) < 0 ? of_loop : usual);
}

TEST_F(SharedLoop, WhatAHandlerThrowsOnTheWorkerEndsRun) {
  ASSERT_TRUE(eventually([&] { return server() == worker_.get_id(); }));
  asio::post(loop_.io(), [] { throw Error("fenced"); });
  stand_in_.join();
  EXPECT_EQ(failure_, "fenced");
}

}  // namespace
}  // namespace gracetree::cluster
