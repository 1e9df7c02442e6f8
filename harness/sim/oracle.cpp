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

void Oracle::note_record(const LoggedRecord& record) {
  last_record_ = record.position;
  if (record.retired_bytes > 0) unfreed_[record.position] = record.retired_bytes;
  retired_ += record.retired_bytes;
  if (record.handler_kind != 0) unfinished_.insert(record.position);
  if (record.client == 0) return;
  const RecordId id{record.client, record.client_sequence};
  expect(positions_.emplace(id, record.position).second, "a record was committed twice");
  expect(!refused_.contains(id), "a refused record was committed");
  if (unknown_.contains(id)) return;
  expect(std::exchange(last_of_client_[record.client], record.client_sequence) < record.client_sequence,
         "a client's records were committed out of order");
}

void Oracle::check_free(Position position) const {
  for (const auto& [incarnation, clear] : clear_through_) {
    expect(position <= clear, "freed early: a reader may still hold it");
  }
}

void Oracle::committed(const Delivery& batch) {
  if (rolled_back_) return;
  expect(batch.point().batches == head().batches + 1, "the log was overwritten or has a gap");
  if (batch.freed_through() > freed_through_) {
    freed_through_ = batch.freed_through();
    check_free(freed_through_);
  }
  for (; !unfreed_.empty() && unfreed_.begin()->first <= freed_through_; unfreed_.erase(unfreed_.begin())) {
    retired_ -= unfreed_.begin()->second;
  }
  batch.for_each_record([this](const LoggedRecord& record) { note_record(record); });
  expect(retired_ <= retired_limit_, "retired bytes went over the cap");
  peak_retired_ = std::max(peak_retired_, retired_);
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
  expect(through >= freed_through_, "freed early: a host reads a version that is already freed");
  clear_through_[incarnation] = through;
}

void Oracle::write_off(Incarnation incarnation) {
  written_off_.insert(incarnation);
  readers_gone(incarnation);
}

void Oracle::told_accepted(RecordId record, Position position) const {
  const auto found = positions_.find(record);
  expect(found != positions_.end(), "an accepted record is not in the log");
  expect(found->second == position, "a writer was told the wrong position");
}

void Oracle::told_refused(RecordId record) {
  expect(!positions_.contains(record), "a committed record was refused");
  refused_.insert(record);
}

void Oracle::told_synchronized(Position began, Position position) const {
  expect(position > began && position <= freed_through_, "synchronize returned without a new grace period");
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
