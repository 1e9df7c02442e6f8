#include "harness/sim/oracle.hpp"

namespace gracetree::sim {

void expect(bool condition, const char* complaint) {
  if (!condition) throw Violation(complaint);
}

std::uint64_t fold(std::uint64_t digest, const Delivery& batch) {
  batch.for_each_record([&](const LoggedRecord& record) {
    digest =
        (digest ^ record.position.value ^ std::hash<std::string_view>{}(record.update)) * 0x9e3779b97f4a7c15;
  });
  return digest;
}

Oracle::Fate& Oracle::fate(RecordId record) {
  std::vector<Fate>& fates = clients_[record.first].fates;
  expect(record.second < fates.size() + 1'000'000, "a record was made up");
  if (record.second >= fates.size()) fates.resize(record.second + 1);
  return fates[record.second];
}

void Oracle::note_switch(const Stage& stage) {
  ++switches_;
  expect(flushed_[stage.file].size() >= std::min<std::size_t>(2, coordinators_),
         "a file was switched to before two coordinators had it");
  expect(loads_.emplace(stage.load, last_record_).second, "a load was switched to after it had ended");
}

void Oracle::checkpoint_flushed(const LogPoint& point, Address coordinator) {
  checkpoints_[coordinator] = std::max(checkpoints_[coordinator], point.batches);
}

void Oracle::trimmed(const LogPoint& through) const {
  for (const auto& [incarnation, clear] : clear_through_)
    expect(through.position <= clear || may_pass_other_hosts(through.position),
           "the log was trimmed past a member");
  const auto copies = std::count_if(checkpoints_.begin(), checkpoints_.end(),
                                    [&](const auto& each) { return each.second >= through.batches; });
  expect(std::cmp_greater_equal(copies, std::min<std::size_t>(2, coordinators_)),
         "the log was trimmed before two coordinators had a checkpoint");
}

void Oracle::told_load_ended(LoadId load, Position switched_at) {
  expect(loads_.emplace(load, Position{}).first->second == switched_at,
         "a loader was told the wrong outcome");
}

void Oracle::note_record(const LoggedRecord& record) {
  last_record_ = record.position;
  if (record.retired_bytes > 0) unfreed_.emplace_back(record.position, record.retired_bytes);
  retired_ += record.retired_bytes;
  if (record.handler_kind != 0) unfinished_.insert(record.position);
  if (record.client == 0) return;
  ++records_;
  Fate& known = fate({record.client, record.client_sequence});
  expect(std::exchange(known.position, record.position) == Position{}, "a record was committed twice");
  expect(!known.refused, "a refused record was committed");
  if (known.unknown) return;
  expect(std::exchange(clients_[record.client].last, record.client_sequence) < record.client_sequence,
         "a client's records were committed out of order");
}

void Oracle::check_free(Position position) const {
  if (position <= all_clear_through_) return;
  for (const auto& [incarnation, clear] : clear_through_) {
    expect(position <= clear, "freed early: a reader may still hold it");
  }
  all_clear_through_ = position;
}

void Oracle::announced(Position through) {
  check_free(through);
  announced_ = std::max(announced_, through);
}

void Oracle::told_healthy(Position position, const std::function<bool(Incarnation)>& is_named) const {
  for (const auto& [incarnation, clear] : clear_through_)
    expect(position <= clear || is_named(incarnation),
           "a healthy position left out a host that is not named");
}

void Oracle::set(std::uint64_t sets_before, const Settings& settings) {
  if (sets_before != sets_) return;
  ++sets_;
  if (settings.contains("reclaim")) by_host_ = settings.at("reclaim") != 0;
}

void Oracle::committed(const Delivery& batch) {
  if (rolled_back_) return;
  expect(batch.point().batches == head().batches + 1, "the log was overwritten or has a gap");
  if (batch.freed_through() > freed_through_) {
    freed_through_ = batch.freed_through();
    check_free(freed_through_);
  }
  if (by_host_) by_host_through_ = batch.point().position;
  const Position reclaimed = std::max(freed_through_, batch.reclaimed_through());
  expect(reclaimed == freed_through_ || may_pass_other_hosts(reclaimed),
         "freed early: the operator did not allow it");
  for (; !unfreed_.empty() && unfreed_.begin()->first <= reclaimed; unfreed_.pop_front()) {
    retired_ -= unfreed_.begin()->second;
  }
  if (batch.switches_to()) {
    const auto killed = killed_after_.find(batch.switches_to()->load);
    expect(killed == killed_after_.end() || last_record_ <= killed->second,
           "a load superseded a record that followed its loader's death");
  }
  batch.for_each_record([this](const LoggedRecord& record) { note_record(record); });
  if (batch.switches_to()) note_switch(*batch.switches_to());
  expect(retired_ <= retired_limit_, "retired bytes went over the cap");
  log_.push_back({batch.point(), fold(log_.back().digest, batch)});
}

void Oracle::delivered(const LogPoint& before, const Delivery& batch) const {
  const LogPoint& point = batch.point();
  expect(point.batches < log_.size() && log_[point.batches].point == point,
         "a replica was given a batch that is not in the log");
  expect(batch.freed_through() <= freed_through_, "freed early: the log does not say so");
  expect(point.batches == before.batches + 1, "a replica skipped or repeated a batch");
}

void Oracle::check_replica(const LogPoint& point, std::uint64_t digest) const {
  expect(point.batches < log_.size() && log_[point.batches].digest == digest,
         "a replica differs from the log");
}

void Oracle::readers_clear(Incarnation incarnation, Position through) {
  if (written_off_.contains(incarnation)) return;
  expect(through >= std::max(freed_through_, announced_),
         "freed early: a host reads a version that is already freed");
  clear_through_[incarnation] = through;
  all_clear_through_ = std::min(all_clear_through_, through);
}

void Oracle::write_off(Incarnation incarnation) {
  written_off_.insert(incarnation);
  readers_gone(incarnation);
}

void Oracle::told_accepted(RecordId record, Position position) {
  const Position logged = fate(record).position;
  expect(logged != Position{}, "an accepted record is not in the log");
  expect(logged == position, "a writer was told the wrong position");
}

void Oracle::told_refused(RecordId record) {
  expect(fate(record).position == Position{}, "a committed record was refused");
  fate(record).refused = true;
}

void Oracle::told_synchronized(Position began, Position position) const {
  expect(position > began && position <= std::max(freed_through_, announced_),
         "synchronize returned without a new grace period");
}

void Oracle::handler_started(Position ticket, Incarnation owner, bool maybe_ran) {
  expect(ticket <= freed_through_, "a handler ran before its grace period");
  expect(live_runner_.emplace(ticket, owner).second, "a handler ran twice while its owner lived");
  expect(last_runner_.insert_or_assign(ticket, owner).second || maybe_ran,
         "a handler ran again without warning");
}

void Oracle::handler_ended(Position ticket) { unfinished_.erase(ticket); }

void Oracle::owner_died(Incarnation owner) {
  std::erase_if(live_runner_, [&](const auto& entry) { return entry.second == owner; });
}

}  // namespace gracetree::sim
