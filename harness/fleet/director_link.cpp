#include "harness/fleet/director_link.hpp"

#include "cluster/io/files.hpp"

namespace gracetree::fleet {
namespace {

using workload::Clock;

// After a long partition, a new connection is much quicker than TCP's own backed-off retries.
constexpr auto kAnswerLimit = std::chrono::seconds(10);

}  // namespace

DirectorLink::DirectorLink(asio::io_context& io, const Launch& launch, MemberIndex member,
                           const cluster::TlsContext* tls, std::function<void(const Bulletin&)> heard)
    : identity_{.member = member, .fingerprint = launch.fingerprint(), .life = cluster::random_id()},
      heard_(std::move(heard)),
      dialer_(io, launch.director, tls,
              {.opened =
                   [this](const auto&) {
                     sent_ = acknowledged_;
                     next_beat_ = {};
                     unanswered_since_.reset();
                   },
               .frame = [this](Link&, std::string_view frame) { hear(decode_bulletin(frame)); }}) {
  // Writers' hosts say often how far frees have come, and coordinators which of them is the root.
  const workload::Workload workload = launch.workload();
  const bool talkative = workload.machine.is_coordinator(member) || !writers_on(workload, member).empty();
  period_ = talkative ? 2 * kTickPeriod : quiet_period(workload.machine);
}

void DirectorLink::add(Evidence evidence) {
  if (auto* lag = std::get_if<Lag>(&evidence)) lag->time = clock_.at_least(lag->time);
  if (auto* sightings = std::get_if<Sightings>(&evidence)) {
    for (Lag& sighting : sightings->begun) sighting.time = clock_.at_least(sighting.time);
    for (Lag& sighting : sightings->freed) sighting.time = clock_.at_least(sighting.time);
  }
  unacknowledged_.push_back(encode(evidence));
}

void DirectorLink::beat(Heartbeat state, bool urgent) {
  const workload::Time now = Clock::now();
  if (!dialer_.connected() || (!urgent && now < next_beat_)) return;
  if (!unanswered_since_) unanswered_since_ = now;
  if (now - *unanswered_since_ > kAnswerLimit) return dialer_.redial();

  // Members are told things at the same moment. A random gap keeps them from answering in step ever after.
  next_beat_ = now + period_ / 2 + workload::Duration(cluster::random_id() % period_.count());
  state.member = identity_.member;
  state.fingerprint = identity_.fingerprint;
  state.life = identity_.life;
  state.first_evidence = sent_;
  state.evidence.assign(unacknowledged_.begin() + static_cast<std::ptrdiff_t>(sent_ - acknowledged_),
                        unacknowledged_.end());
  sent_ += state.evidence.size();
  dialer_.send(encode(state));
}

void DirectorLink::hear(const Bulletin& bulletin) {
  last_heard_ = Clock::now();
  unanswered_since_.reset();
  clock_.heard(bulletin.now, monotonic_now());
  for (; acknowledged_ < bulletin.evidence_heard && !unacknowledged_.empty(); ++acknowledged_) {
    unacknowledged_.pop_front();
  }
  sent_ = std::max(sent_, acknowledged_);
  heard_(bulletin);
}

workload::Time DirectorLink::local_time(Nanoseconds time) const {
  const Nanoseconds now = monotonic_now();
  return workload::Time(workload::Duration(now + time - clock_.at_least(now)));
}

}  // namespace gracetree::fleet
