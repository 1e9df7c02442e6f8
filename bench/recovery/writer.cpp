#include "writer.hpp"

#include <cstring>
#include <utility>

namespace gracetree::bench {

using namespace std::chrono_literals;

Writer::Writer(const cluster::Config& config, cluster::MemberIndex member, unsigned rate,
               unsigned record_bytes)
    : client_(config, member, {.timeout = 60s}), thread_([=, this] {
        std::uint64_t number = 0;
        std::string update(std::max<std::size_t>(record_bytes, sizeof number), '.');
        for (auto due = Clock::now(); !stop_; due += 1ms) {
          std::this_thread::sleep_until(due);
          for (unsigned i = 0; i < rate / 1000; ++i, ++number) {
            std::memcpy(update.data(), &number, sizeof number);
            submit(update, i == 0);
          }
        }
      }) {}

Writer::~Writer() {
  stop_ = true;
  thread_.join();
}

void Writer::submit(std::string_view update, bool follow) {
  const auto submitted = Clock::now();
  client_.submit({.update = update}, [=, this, bytes = update.size()](cluster::Receipt receipt) {
    if (!receipt) return;
    accepted_bytes_ += bytes;
    if (!follow) return;
    client_.when_in_force(receipt.position, [=, this, accepted = Clock::now()](cluster::Receipt in_force) {
      const std::lock_guard lock(mutex_);
      if (in_force) samples_.push_back({submitted, accepted, Clock::now()});
    });
  });
}

std::vector<Writer::Sample> Writer::take_samples() {
  const std::lock_guard lock(mutex_);
  return std::exchange(samples_, {});
}

}  // namespace gracetree::bench
