#include "api/dpdk/lender.hpp"

#include <utility>

#include "host/read/exemption.hpp"

namespace gracetree::dpdk {

Lender::Lender(const host::ServiceCores& cores) {
  host::start_service("gracetree-dpdk", cores, [this] { serve(); }).detach();
}

void Lender::run(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  job_ = std::packaged_task<void()>(std::move(job));
  std::future<void> done = job_.get_future();
  lock.unlock();
  posted_.notify_one();
  done.get();
}

void Lender::serve() {
  host::lend_this_threads_processors();
  for (std::unique_lock lock(mutex_);;) {
    posted_.wait(lock, [&] { return job_.valid(); });
    std::exchange(job_, {})();
  }
}

}  // namespace gracetree::dpdk
