// A coroutine begins a section on worker A, and worker B resumes it inside a region of its own.
#include "case.hpp"

#include <gracetree/gracetree.h>

#include <coroutine>
#include <gracetree/rcu.hpp>
#include <mutex>
using namespace gracetree;

struct Task {
  struct promise_type {
    Task get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {}
  };
};
static std::coroutine_handle<> parked;
struct Park : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) { parked = handle; }
};

static Task request(std::string way, Processor& self, gracetree_processor* c) {
  if (way == "scoped_lock") {
    const std::scoped_lock region(rcu_default_domain());
    co_await Park{};
  } else if (way == "lock_guard") {
    const std::lock_guard region(rcu_default_domain());
    co_await Park{};
  } else if (way == "unique_lock") {
    std::unique_lock first(rcu_default_domain(), std::defer_lock);
    first.lock();
    std::unique_lock second = std::move(first);
    co_await Park{};
    second.unlock();
  } else if (way.starts_with("by-hand")) {
    rcu_default_domain().lock();
    co_await Park{};
    rcu_default_domain().unlock();
  } else if (way == "guard") {
    const Guard section(self);
    co_await Park{};
  } else if (way == "c-unlock") {
    gracetree_lock(c);
    co_await Park{};
    gracetree_unlock(c);
  } else {
    self.busy();
    gracetree_busy(c);
    co_await Park{};
    if (way == "read") self.read<int>(Slot{});
    if (way == "safe-point") self.quiescent();
    if (way == "idle") self.idle();
    if (way == "c-safe-point") gracetree_quiescent(c);
    if (way == "c-idle") gracetree_idle(c);
  }
}

int main(int, char** words) {
  const std::string way = words[1];
  std::atomic<int> step{0};
  const auto await = [&](int wanted) {
    while (step < wanted) usleep(1000);
  };
  std::thread a([&] {
    Processor self(Domain::anonymous(), "a");
    gracetree_processor* const c = gracetree_register(gracetree_open("c", nullptr), "a");
    request(way, self, c);
    if (control()) parked.resume();
    step = 1;
    await(2);
  });
  await(1);
  rcu_default_domain().lock();
  if (!control()) parked.resume();
  // Calls by hand name no region. So the misuse shows at B's own unlock, or at A's end.
  if (way == "by-hand") rcu_default_domain().unlock();
  if (way == "by-hand-thread-ends" || control()) step = 2, a.join();
  finish(false);
}
