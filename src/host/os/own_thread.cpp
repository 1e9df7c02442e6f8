#include "host/os/own_thread.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <exception>
#include <memory>
#include <system_error>
#include <tuple>
#include <utility>

#include "host/os/unlocked.hpp"

namespace gracetree::host {

// The C library keeps a thread's record on its stack, so the stack must last until the thread is joined.
class UnlockedStack {
 public:
  UnlockedStack() noexcept { pthread_attr_init(&attributes_); }
  ~UnlockedStack() {
    if (base_ != nullptr) munmap(base_, bytes_);
    pthread_attr_destroy(&attributes_);
  }
  UnlockedStack(const UnlockedStack&) = delete;
  UnlockedStack& operator=(const UnlockedStack&) = delete;

  // False if there is no room, or if the limit on locked memory is not what refuses an ordinary stack.
  bool map() noexcept {
    const auto guard = static_cast<std::size_t>(getpagesize());
    std::size_t usable = 0;
    pthread_attr_getstacksize(&attributes_, &usable);
    bytes_ = guard + usable;
    void* const ordinary = mmap(nullptr, bytes_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (ordinary != MAP_FAILED) munmap(ordinary, bytes_);
    if (ordinary != MAP_FAILED || errno != EAGAIN) return false;
    base_ = reserve_unlocked(bytes_);
    return base_ != nullptr && mprotect(base_ + guard, usable, PROT_READ | PROT_WRITE) == 0 &&
           pthread_attr_setstack(&attributes_, base_ + guard, usable) == 0;
  }

  const pthread_attr_t* attributes() const noexcept { return &attributes_; }

  // Leaves the thread and this stack to a later reap().
  void abandon(pthread_t thread) noexcept {
    thread_ = thread;
    next_ = abandoned.load();
    while (!abandoned.compare_exchange_weak(next_, this)) continue;
  }

  static void reap() noexcept {
    for (UnlockedStack* rest = abandoned.exchange(nullptr); rest != nullptr;) {
      UnlockedStack* const stack = std::exchange(rest, rest->next_);
      pthread_tryjoin_np(stack->thread_, nullptr) == 0 ? delete stack : stack->abandon(stack->thread_);
    }
  }

  static void forget_abandoned() noexcept { abandoned = nullptr; }

 private:
  static constinit inline std::atomic<UnlockedStack*> abandoned{nullptr};

  pthread_attr_t attributes_{};
  std::byte* base_ = nullptr;
  std::size_t bytes_ = 0;
  pthread_t thread_{};
  UnlockedStack* next_ = nullptr;
};

namespace {

using Body = std::function<void()>;

// A child cannot join its parent's threads.
[[gnu::constructor(101)]] void begin_process() noexcept {
  pthread_atfork(nullptr, nullptr, UnlockedStack::forget_abandoned);
}

void* run(void* body) {
  (*std::unique_ptr<Body>(static_cast<Body*>(body)))();
  return nullptr;
}

}  // namespace

OwnThread::OwnThread(Body body) {
  auto kept = std::make_unique<Body>(std::move(body));
  std::unique_ptr<UnlockedStack> stack;
  pthread_t handle{};
  int error = pthread_create(&handle, nullptr, run, kept.get());
  if (error == EAGAIN) {
    UnlockedStack::reap();
    stack.reset(new (std::nothrow) UnlockedStack);
    if (stack && stack->map()) error = pthread_create(&handle, stack->attributes(), run, kept.get());
  }
  if (error != 0) throw std::system_error(error, std::generic_category());
  std::ignore = kept.release();
  handle_ = handle;
  stack_ = stack.release();
}

OwnThread::OwnThread(OwnThread&& other) noexcept { *this = std::move(other); }

OwnThread& OwnThread::operator=(OwnThread&& other) noexcept {
  if (joinable()) std::terminate();
  std::swap(handle_, other.handle_);
  std::swap(stack_, other.stack_);
  return *this;
}

OwnThread::~OwnThread() {
  if (joinable()) std::terminate();
}

pthread_t OwnThread::native_handle() const noexcept {
  if (!handle_) std::terminate();
  return *handle_;
}

void OwnThread::join() {
  if (const int error = pthread_join(native_handle(), nullptr); error != 0)
    throw std::system_error(error, std::generic_category());
  handle_.reset();
  delete std::exchange(stack_, nullptr);
}

void OwnThread::detach() noexcept {
  if (stack_ == nullptr) pthread_detach(native_handle());
  if (stack_ != nullptr) std::exchange(stack_, nullptr)->abandon(native_handle());
  handle_.reset();
}

pthread_t OwnThread::release() noexcept {
  const pthread_t thread = native_handle();
  handle_.reset();
  stack_ = nullptr;
  return thread;
}

}  // namespace gracetree::host
