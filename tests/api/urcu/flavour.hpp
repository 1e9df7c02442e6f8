// The flavour under test, and a reader that stays in its section.
#pragma once

#ifdef QSBR
#include <urcu-qsbr.h>
#else
#include <urcu.h>
#endif
#include <urcu/urcu-poll.h>

#include <atomic>
#include <chrono>
#include <future>
#include <thread>

// Long enough for a wait that is wrongly over to end.
inline void linger() { std::this_thread::sleep_for(std::chrono::milliseconds(30)); }

class HeldReader {
 public:
  HeldReader() { entered_.get_future().wait(); }
  ~HeldReader() {
    leave_.set_value();
    thread_.join();
  }
  HeldReader(const HeldReader&) = delete;
  HeldReader& operator=(const HeldReader&) = delete;

 private:
  std::promise<void> entered_;
  std::promise<void> leave_;
  std::future<void> told_ = leave_.get_future();
  std::thread thread_{[this] {
    pthread_setname_np(pthread_self(), "held");
    rcu_register_thread();
    rcu_read_lock();
    entered_.set_value();
    told_.wait();
    rcu_read_unlock();
    rcu_unregister_thread();
  }};
};

struct Counted : rcu_head {
  std::atomic<int> runs{0};
  void retire() {
    call_rcu(this, [](rcu_head* head) { ++static_cast<Counted*>(head)->runs; });
  }
};
