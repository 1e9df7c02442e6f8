#include "cluster/io/slowness.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr auto kPollPeriod = 250ms;
/// The fixed timeouts have room for this much of a wait before each turn on a core,
constexpr milliseconds kUsualWait = 25ms;
/// and for these round trips, on a link and in a handshake.
constexpr milliseconds kNearForLink = 250ms;
constexpr milliseconds kNearForHandshake = 100ms;
/// No wait needs to allow for a round trip as short as this.
constexpr milliseconds kNoDistance = 2ms;
/// One round of a busy event loop may take this many turns.
constexpr int kTurnsAllowed = 40;
constexpr int kRoundTripsOfHandshake = 4;
/// A starved peer repeats its word, so an old one is void.
constexpr auto kWordLasts = 2s;
/// A socket that has sent nothing for this long has a peer that does not read, or none.
constexpr auto kLongestSendGap = 200ms;

/// All zero for a Unix socket.
tcp_info tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

bool has_moving_backlog(int socket) {
  const tcp_info info = tcp_info_of(socket);
  return info.tcpi_notsent_bytes > 0 && info.tcpi_retransmits == 0 &&
         milliseconds(info.tcpi_last_data_sent) < kLongestSendGap;
}

milliseconds round_trip_of(int socket) {
  const tcp_info info = tcp_info_of(socket);
  const std::chrono::microseconds quickest(std::min(info.tcpi_rtt, info.tcpi_min_rtt));
  return std::min(std::chrono::floor<milliseconds>(quickest), kLongestRoundTrip);
}

milliseconds StarvationGauge::measure(const CoreTimes& times, milliseconds passed) {
  const CoreTimes before = std::exchange(last_, times).value_or(times);
  const auto waited = std::chrono::floor<milliseconds>(times.waited - before.waited);
  const milliseconds each = waited / std::max<std::int64_t>(times.turns - before.turns, 1);
  starved_for_ = each > kUsualWait && 3 * waited > passed ? starved_for_ + waited : 0ms;
  // One bad moment on a healthy machine must not put off a takeover for long.
  const milliseconds earned = std::min({kTurnsAllowed * (each - kUsualWait), 2 * starved_for_, kLongest});
  allowance_ = std::max({earned, allowance_ - passed / 2, 0ms});
  return allowance_;
}

bool Slowness::poll() {
  const auto now = Clock::now();
  if (now - polled_at_ < kPollPeriod) return false;
  polled_at_ = now;
  Runner& runner = runners_[std::this_thread::get_id()];
  const auto passed = std::chrono::floor<milliseconds>(now - std::exchange(runner.measured_at, now));
  const milliseconds own = runner.gauge.measure(core_times_of_thread("/proc/thread-self"), passed);
  const milliseconds before = own_.exchange(own);
  return own > 0ms || before > 0ms;
}

void Slowness::note_starvation(MemberId peer, milliseconds allowance) {
  const std::lock_guard lock(mutex_);
  if (allowance == 0ms && !peers_.contains(peer)) return;
  has_peers_ = true;
  peers_[peer].starvation = std::min(allowance, StarvationGauge::kLongest);
  peers_[peer].told_at = Clock::now();
}

void Slowness::note_round_trip(MemberId peer, milliseconds round_trip) {
  const std::lock_guard lock(mutex_);
  if (round_trip <= kNoDistance && !peers_.contains(peer)) return;
  has_peers_ = true;
  peers_[peer].round_trip = round_trip > kNoDistance ? round_trip : 0ms;
}

Slowness::Peer Slowness::current(MemberId peer) const {
  Peer known;
  if (has_peers_) {
    const std::lock_guard lock(mutex_);
    if (const auto found = peers_.find(peer); found != peers_.end()) known = found->second;
  }
  if (known.starvation > 0ms && Clock::now() - known.told_at > known.starvation + kWordLasts)
    known.starvation = 0ms;
  known.starvation = std::max(known.starvation, own_.load());
  return known;
}

milliseconds Slowness::allowance(MemberId peer) const {
  const Peer known = current(peer);
  return known.starvation + 2 * std::max(known.round_trip - kNearForLink, 0ms);
}

milliseconds Slowness::handshake_allowance(MemberId peer) const {
  const Peer known = current(peer);
  return known.starvation +
         (known.round_trip > kNearForHandshake ? kRoundTripsOfHandshake * known.round_trip : 0ms);
}

}  // namespace gracetree::cluster
