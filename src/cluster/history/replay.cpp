#include "cluster/history/replay.hpp"

#include "cluster/agent/loads/stager.hpp"
#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::cluster::history {
namespace {

/// What a replica prepares for so many records stays in its core's cache until it applies them.
constexpr std::size_t kRecordsInRun = 512;

/// Gives `visit` the batch's records in runs, until it returns false. Returns whether to go on.
template <typename Visit>
bool for_each_run(const protocol::Delivery& delivery, std::vector<Record>& run, Visit visit) {
  const protocol::Batch& batch = *delivery.batch();
  const Record common{.legacy = delivery.format1(),
                      .time = delivery.time(),
                      .reclaimed = to_public(std::max(batch.freed_through, batch.reclaimed_through)),
                      .feature_level = batch.feature_level};
  bool goes_on = true;
  run.clear();
  delivery.for_each_record([&](const protocol::LoggedRecord& logged) {
    if (logged.update.empty() || !goes_on) return;
    Record& record = run.emplace_back(common);
    record.position = to_public(logged.position);
    record.update = logged.update;
    record.origin = logged.member;
    if (run.size() < kRecordsInRun) return;
    goes_on = visit();
    run.clear();
  });
  return run.empty() ? goes_on : visit();
}

bool give_records(std::span<const Record> run, Replica& replica, const ReplayHooks& hooks) {
  replica.begin_batch(run);
  const bool goes_on = std::ranges::all_of(run, [&](const Record& record) {
    if (hooks.before_record && !hooks.before_record(record)) return false;
    const Verdict verdict = replica.decide(record);
    return !hooks.after_record || hooks.after_record(record, verdict);
  });
  replica.end_batch();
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
  std::vector<Record> run;
  source.read_log(after, end, [&](const protocol::Delivery& batch) {
    if (hooks.before_batch && !hooks.before_batch(batch)) return false;
    const auto& stage = batch.switches_to();
    bool has_records = false;
    const bool goes_on = for_each_run(batch, run, [&] {
      has_records = true;
      return stage ? give_switch(source, *stage, run.front(), replica, hooks)
                   : give_records(run, replica, hooks);
    });
    if (has_records) replica.release(to_public(batch.point().position));
    return goes_on;
  });
}

}  // namespace gracetree::cluster::history
