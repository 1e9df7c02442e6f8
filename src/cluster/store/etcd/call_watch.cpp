#include "cluster/store/etcd/call_watch.hpp"

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

/// Less than a heartbeat, so that the first poll after a call finds it late.
constexpr auto kLateAfter = 80ms;
constexpr auto kPollPeriod = 10ms;
constexpr auto kAskTimeout = 500ms;
/// The last write shows what no disk does: starved cores, a slow link, or distance.
constexpr int kWritesAllowed = 4;
constexpr auto kUsualWrite = 100ms;
constexpr auto kWriteMemory = 30s;

std::uint32_t count_of(CallWatch::Clock::duration time) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(time / 1ms, UINT32_MAX));
}

}  // namespace

CallWatch::Call::Call(CallWatch& watch, bool writes) : watch_(watch), writes_(writes) {
  const std::lock_guard lock(watch.mutex_);
  began_ = watch.open_since_.insert(Clock::now());
}

void CallWatch::Call::end(bool succeeded) {
  if (!began_) return;
  const std::lock_guard lock(watch_.mutex_);
  watch_.failing_ = !succeeded;
  if (succeeded && writes_) {
    watch_.written_at_ = Clock::now();
    watch_.write_took_ = watch_.written_at_ - **began_;
  }
  watch_.open_since_.erase(*began_);
  began_.reset();
}

CallWatch::CallWatch(Requests& requests, Coordinator self, Supervisor& supervisor)
    : requests_(requests), self_(self), supervisor_(supervisor) {
  requests.serve(Service::kFlushTime, [this](std::string_view in, const Requests::Respond& respond) {
    take_report(in);
    supervisor_.note_trouble();
    respond(report());
  });
}

std::string CallWatch::report() const {
  const FlushGauge& gauge = supervisor_.gauge();
  std::string report = pack(self_, count_of(gauge.of(self_).value_or(0ms)));
  if (const auto last = gauge.last_flush())
    report += pack(count_of(Clock::now() - last->ended), count_of(last->took));
  return report;
}

void CallWatch::take_report(std::string_view report) {
  if (report.size() < sizeof(Coordinator) + sizeof(std::uint32_t)) return;
  const auto peer = take<Coordinator>(report);
  supervisor_.gauge().note(peer, milliseconds(take<std::uint32_t>(report)));
  if (report.size() < 2 * sizeof(std::uint32_t)) return;  // Release 0.7.0 says no more.
  const milliseconds age(take<std::uint32_t>(report));
  supervisor_.gauge().note(peer, {Clock::now() - age, milliseconds(take<std::uint32_t>(report))});
}

milliseconds CallWatch::poll(bool is_troubled) {
  const auto now = Clock::now();
  if (now - polled_at_ < kPollPeriod) return allowance_;
  polled_at_ = now;
  std::unique_lock lock(mutex_);
  const bool troubled =
      is_troubled || failing_ || (!open_since_.empty() && now - *open_since_.begin() >= kLateAfter);
  const bool writes_slowly = !failing_ && write_took_ > kUsualWrite && now - written_at_ < kWriteMemory;
  const auto write = writes_slowly ? std::chrono::floor<milliseconds>(write_took_) : 0ms;
  lock.unlock();

  // The first question starts the measurements. By the second, a flush that is slow has shown itself.
  if (troubled && now - asked_at_ >= protocol::kSlowFlush) {
    asked_at_ = now;
    supervisor_.note_trouble();
    for (const Coordinator peer : supervisor_.others()) {
      if (!asking_.insert(peer).second) continue;
      requests_.call(peer, Service::kFlushTime, report(), kAskTimeout,
                     [this, peer](const Requests::Reply& reply) {
                       asking_.erase(peer);
                       if (reply) take_report(*reply);
                     });
    }
  }
  allowance_ =
      std::clamp(kWritesAllowed * write, FlushGauge::kFlushesPerCall * supervisor_.gauge().of_quorum(),
                 FlushGauge::kFlushesPerCall * FlushGauge::kLongest);
  return allowance_;
}

}  // namespace gracetree::cluster::etcd
