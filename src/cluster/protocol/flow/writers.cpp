#include "cluster/protocol/flow/writers.hpp"

#include <cmath>

#include "cluster/protocol/invariant.hpp"

namespace gracetree::protocol {

void Writers::grant(Incarnation origin, Writer* writer, std::optional<Probed> probed) {
  const Member* member = root_.ledger.find(origin);
  if (member == nullptr) return;
  if (writer != nullptr) writer->untold_work = 0;
  const auto healthy = healthy_.batches > complete_.batches ? std::optional(healthy_) : std::nullopt;
  root_.driver.send(member->identity.address,
                    to_frame(Grant{root_.store.head().epoch, origin, member->identity.session,
                                   member->accepted, complete_, credit_, writer != nullptr && writer->direct,
                                   probed, healthy, root_.ledger.standings_changed_at(), punctual_}));
}

void Writers::forget_idle(Time now) {
  if (now - swept_at_ < root_.config.heartbeat) return;
  swept_at_ = now;
  std::erase_if(writers_, [&](const auto& each) {
    const Writer& writer = each.second;
    const bool idle = now - writer.active_at > root_.config.link_timeout + 4 * horizon();
    if (idle && writer.direct) --direct_;
    return idle;
  });
  const auto direct = std::ranges::count_if(writers_, [](const auto& each) { return each.second.direct; });
  ensure(std::cmp_equal(direct, direct_), "the count of direct writers is exact");
}

void Writers::note_request(Incarnation origin, bool directly, Time now) {
  if (root_.ledger.find(origin) == nullptr) return;
  forget_idle(now);
  Writer& writer = writers_[origin];
  writer.active_at = now;
  writer.sent_directly = directly;
  if (!writer.direct && direct_ < root_.config.direct_writers) {
    writer.direct = true;
    ++direct_;
  }
  if (directly && !writer.direct) grant(origin, &writer);
}

void Writers::answer(const Probe& probe, Sequence received) {
  const auto found = writers_.find(probe.origin);
  grant(probe.origin, found == writers_.end() ? nullptr : &found->second,
        Probed{probe.number, received < probe.sent ? std::optional(received) : std::nullopt});
}

std::uint64_t Writers::next_credit(bool backlog, Time now) {
  if (backlog) backlog_at_ = now;
  double most = 0;
  double all = 1;
  for (const auto& [origin, writer] : writers_) {
    most = std::max(most, writer.lasting_work);
    all += writer.lasting_work;
  }
  // A writer has two commits' work on its way, so with only that a slow store's batches could hardly grow.
  const double room_to_grow = 1 + 0.4 * (1 - 1.0 * root_.config.queue_time / horizon());
  credit_ = std::max(kLeastCredit, static_cast<std::uint64_t>(recent_work_ * most / all * room_to_grow));
  // With no backlog, the credit must not be what holds the rate down.
  if (now - backlog_at_ > 2 * horizon()) {
    const std::uint64_t slack = 2 * credit_ * root_.config.queue_time.count() / horizon().count();
    credit_ += slack;
  }
  // A lull in a flood gets no room for a burst, which would stand behind the records that wait at their
  // origins.
  if (now - backlog_at_ > std::max(2 * horizon(), root_.config.link_timeout))
    credit_ = std::max(credit_, root_.config.burst_work / std::max<std::size_t>(1, writers_.size()));
  credit_ = std::max(credit_, least_total_credit_ / std::max<std::size_t>(1, writers_.size()));
  return credit_;
}

void Writers::note_commit(const Batch& batch, Duration took, Time now) {
  commit_time_ += (took - commit_time_) / 8;
  const double horizons = std::chrono::duration<double>(now - std::exchange(faded_at_, now)) / horizon();
  recent_work_ *= std::exp(-horizons);
  const double kept = std::exp(-horizons / kHorizonsOfAShare);
  for (auto& [origin, writer] : writers_) writer.lasting_work *= kept;
  batch.for_each_run([&](const Run& run, Position position) {
    Writer& writer = writers_[run.origin];
    writer.active_at = now;
    recent_work_ += static_cast<double>(run.work());
    writer.lasting_work += static_cast<double>(run.work());
    writer.untold_work += run.work();
    if (writer.last_record <= complete_.position) writer.first_open = position;
    writer.last_record = {position.value + run.count() - 1};
  });
  // The batch itself may be slow to reach a writer, which would then get less than its share.
  for (auto& [origin, writer] : writers_) {
    if (writer.direct && writer.untold_work > credit_ / 4) grant(origin, &writer);
  }
}

void Writers::note_complete(const LogPoint& complete) {
  const Position before = std::exchange(complete_, complete).position;
  for (auto& [origin, writer] : writers_) {
    if (writer.sent_directly && root_.ledger.members().size() == 1) continue;  // The only member knows.
    if (writer.direct && writer.last_record > before && writer.first_open <= complete.position)
      grant(origin, &writer);
  }
}

void Writers::note_healthy(Position healthy) {
  const Position before = healthy_.position;
  if (healthy > before) healthy_ = root_.log.point_through(healthy).value_or(healthy_);
  if (healthy_.position == before) return;
  for (auto& [origin, writer] : writers_) {
    if (writer.direct && writer.last_record > before) grant(origin, &writer);
  }
}

void Writers::note_punctual(const std::optional<Punctual>& punctual) {
  const Position before =
      punctual_ ? punctual_->through.position : std::max(healthy_.position, complete_.position);
  if (!punctual) punctual_.reset();
  if (!punctual || punctual->through.position <= before) return;
  punctual_ = punctual;
  for (auto& [origin, writer] : writers_) {
    if (writer.direct && writer.last_record > before) grant(origin, &writer);
  }
}

}  // namespace gracetree::protocol
