#include "cluster/history/replay.hpp"

#include "cluster/agent/loads/stager.hpp"
#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::cluster::history {
namespace {

/// What a replica prepares for so many records stays in its core's cache until it applies them.
constexpr std::size_t kRecordsInRun = 512;

std::vector<Record> records_of(const protocol::Delivery& delivery) {
  const protocol::Batch& batch = *delivery.batch();
  std::vector<Record> records;
  delivery.for_each_record([&](const protocol::LoggedRecord& record) {
    if (record.update.empty()) return;
    records.push_back({.position = to_public(record.position),
                       .update = record.update,
                       .legacy = delivery.format1(),
                       .time = delivery.time(),
                       .origin = record.member,
                       .reclaimed = to_public(std::max(batch.freed_through, batch.reclaimed_through)),
                       .feature_level = batch.feature_level});
  });
  return records;
}

bool give_records(std::span<const Record> records, Replica& replica, const ReplayHooks& hooks) {
  const auto give = [&](const Record& record) {
    if (hooks.before_record && !hooks.before_record(record)) return false;
    const Verdict verdict = replica.decide(record);
    return !hooks.after_record || hooks.after_record(record, verdict);
  };
  bool goes_on = true;
  for (std::size_t first = 0; goes_on && first < records.size(); first += kRecordsInRun) {
    const auto run = records.subspan(first, std::min(kRecordsInRun, records.size() - first));
    replica.begin_batch(run);
    goes_on = std::ranges::all_of(run, give);
    replica.end_batch();
  }
  return goes_on;
}

bool give_switch(Source& source, const protocol::Stage& stage, Record record, Replica& replica,
                 const ReplayHooks& hooks) {
  StagedFile file = Stager::describe(stage);
  file.is_next = [] { return true; };
  const FileReader reader = source.open(stage.file);
  BlockInput contents = reader.contents();
  const Readiness readiness = replica.stage(file, contents, {});
  contents.rethrow_failure();
  if (readiness != Readiness::kReady) throw Error("there is not enough memory to replay a load");
  record.update = file.header;
  record.staged = &file;
  replica.prepare_switch(file);
  bool took_effect = false;
  const auto after_record = [&](const Record& switching, const Verdict& verdict) {
    took_effect = verdict.took_effect();
    return !hooks.after_record || hooks.after_record(switching, verdict);
  };
  const bool goes_on = give_records({&record, 1}, replica, {{}, hooks.before_record, after_record});
  if (!took_effect) replica.discard(file.load);
  return goes_on;
}

}  // namespace

void restore_base(Source& source, const Base& base, Replica& replica) {
  if (!base.has_file()) return;
  const FileReader reader = source.open(base.checkpoint.file);
  BlockInput contents = reader.contents();
  const auto header = CheckpointHeader::read(contents);
  CheckpointOwner{header.cluster, std::string(replica.application())}.check(header);
  if (header.point != base.checkpoint.point) throw Error("the checkpoint is of another point of the log");
  replica.restore(contents);
  contents.rethrow_failure();
}

void replay_log(Source& source, const LogPoint& after, const LogPoint& end, Replica& replica,
                const ReplayHooks& hooks) {
  source.read_log(after, end, [&](const protocol::Delivery& batch) {
    if (hooks.before_batch && !hooks.before_batch(batch)) return false;
    const std::vector<Record> records = records_of(batch);
    if (records.empty()) return true;
    const auto& stage = batch.switches_to();
    const bool goes_on = stage ? give_switch(source, *stage, records.front(), replica, hooks)
                               : give_records(records, replica, hooks);
    replica.release(to_public(batch.point().position));
    return goes_on;
  });
}

}  // namespace gracetree::cluster::history
