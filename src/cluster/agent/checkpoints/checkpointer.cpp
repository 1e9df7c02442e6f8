#include "cluster/agent/checkpoints/checkpointer.hpp"

#include <asio/post.hpp>

#include "cluster/files/abandoned_log.hpp"
#include "cluster/files/wire.hpp"

namespace gracetree::cluster {
namespace {

/// A tick comes early once the replica has applied one part in this many of the log's limit.
constexpr std::uint64_t kTicksInLog = 8;

}  // namespace

Checkpointer::Checkpointer(Context& context, ResumeState& resume, MemberFiles& files, Applier& applier)
    : context_(context),
      files_(files),
      applier_(applier),
      inventory_(context, resume, files, applier),
      policy_(context.protocol_config(), context.id()) {
  files.checkpointer_state = std::bind_front(&Checkpointer::state, this);
  files.on_written = std::bind_front(&Checkpointer::ask_others, this);
}

protocol::CheckpointerNews Checkpointer::news() const {
  return {follows_, context_.is_root, writing_, policy_.resting(now()), inventory_.newest_complete()};
}

CheckpointerState Checkpointer::state(protocol::Position needed, std::span<const Part> parts) {
  CheckpointerState state = inventory_.state(needed, parts);
  if (!is_disk_known() || refuses_log_) state.offer.reset();
  state.news = news();
  state.failing = !applier_.trouble().failure.empty();
  state.divided = applier_.is_divided();
  policy_.note_need(needed);
  return state;
}

bool Checkpointer::is_disk_known() {
  disk_known_ = disk_known_ || context_.coordinators().is_lone() ||
                (context_.stored_head && !has_abandoned_log(context_.config.directory_of(context_.self)));
  return disk_known_;
}

void Checkpointer::poll(protocol::Host* host) {
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  if (ledger == nullptr) return;
  std::vector<Pin> pins;
  protocol::StoredFiles stored_files;
  for (const FileId& file : ledger->files().pins()) {
    pins.push_back(files_.store.pin(file));
    files_.fetcher.fetch(file);
    if (files_.store.is_flushed(file)) stored_files.flushed.push_back(file);
  }
  pins_ = std::move(pins);
  if (follows_) stored_files.checkpoints = inventory_.complete();
  // After a power cut, the history takes from the log what it had not flushed. So the trim waits for it,
  // unless the log is trimmed past the history already.
  if (const protocol::Ledger* log = host->ledger(); context_.history_must_flush && log != nullptr &&
                                                    !context_.history_must_flush(log->trimmed()) &&
                                                    log->load().log < context_.logged.log_limit_bytes / 2) {
    std::erase_if(stored_files.checkpoints,
                  [&](const CheckpointFile& each) { return context_.history_must_flush(each.point); });
  }
  if (stored_files != reported_) context_.poll_soon();
  host->set_stored_files(reported_ = stored_files);
}

void Checkpointer::hurry(protocol::Host& host, const protocol::Ledger& ledger) {
  const std::uint64_t due = looked_at_ + context_.logged.log_limit_bytes / kTicksInLog;
  if (has_news_ || (ledger.point().offset > due && applier_.holding().point.offset > due)) tick(&host);
}

void Checkpointer::tick(protocol::Host* host) {
  has_news_ = false;
  looked_at_ = applier_.holding().point.offset;
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  refuses_log_ = host != nullptr && !host->status().problem.empty();
  // A batch is applied only if it extends the replica's own history.
  follows_ = ledger != nullptr && !refuses_log_ && is_disk_known() &&
             (applier_.marks().batches > 0 || ledger->point() == applier_.holding().point);
  inventory_.tick(follows_);
  poll(host);
  ask_others();
  caught_up_ = has_caught_up();
  const auto own = inventory_.newest_complete();
  context_.checkpoint = own ? own->point : protocol::LogPoint{};
  if (follows_ && !writing_ && !policy_.awaits_copy(*ledger, now())) start_work(*ledger);
  collect();
}

// The replica follows the root, and fetches each load, even while this coordinator's own etcd cannot start.
void Checkpointer::collect() {
  if (!files_.shelf.is_known() || refuses_log_) return;
  if (follows_ && inventory_.confirmed_ledger() != nullptr) {
    files_.collect();
  } else if (!context_.stored_head && inventory_.latest_ledger() != nullptr) {
    files_.collect(FileStore::Scope::kNew);
  }
}

void Checkpointer::ask_others() {
  const auto coordinators = context_.coordinators();
  for (const MemberId other : coordinators.all()) {
    if (other == context_.id() || asking_[other]) continue;
    asking_[other] = true;
    const std::vector<Part> parts = inventory_.watched_parts();
    context_.requests.call(other, Service::kFiles, CheckpointerState::question({}, parts),
                           kFileQuestionTimeout, [this, other, parts](const Requests::Reply& reply) {
                             asking_[other] = false;
                             auto state = CheckpointerState::from(reply);
                             if (state) hear(other, state->news);
                             inventory_.heard(other, std::move(state), parts);
                           });
  }
}

// A tick asks again, so the same answer must not bring on another.
void Checkpointer::hear(MemberIndex other, const protocol::CheckpointerNews& news) {
  policy_.heard(other, news, now());
  if (std::exchange(newest_of_[other], news.newest) != news.newest) note_available(news.newest);
}

void Checkpointer::tell_others() {
  const auto coordinators = context_.coordinators();
  for (const MemberId other : coordinators.all()) {
    if (other == context_.id()) continue;
    context_.requests.call(other, Service::kFiles, pack(FileQuestion::kWritten), kFileQuestionTimeout,
                           [](const Requests::Reply&) {});
  }
}

void Checkpointer::note_available(const std::optional<CheckpointFile>& checkpoint) {
  if (!checkpoint || checkpoint->point.batches <= context_.checkpoint.batches) return;
  has_news_ = true;
  context_.poll_soon();
}

void Checkpointer::start_work(const protocol::Ledger& ledger) {
  protocol::CheckpointerNews own = news();
  if (const auto wanted = policy_.to_copy(own, ledger, now())) return copy(*wanted);
  // Until it has its image, a new checkpoint is no more complete than the last.
  if (!inventory_.can_write_complete()) own.newest = inventory_.newest_flushed();
  const protocol::LogPoint applied = applier_.holding().point;
  // The replica may be the last copy of a loaded file that has been damaged since.
  for (const auto& [position, file] : ledger.files().switches()) {
    if (position <= applied.position && !files_.store.may_be_whole(file)) policy_.note_need(position);
  }
  // After a reboot the newest checkpoint is restored, whatever its history.
  if (const auto unknown = inventory_.newest_unknown()) policy_.note_need(*unknown);
  if (!policy_.should_write(own, ledger, applied, now())) return;
  writing_ = true;
  applier_.write_checkpoint([this](protocol::Duration cost) {
    writing_ = false;
    policy_.wrote(cost, now());
    tell_others();
    note_available(inventory_.newest_complete());
  });
}

void Checkpointer::copy(const protocol::CheckpointPolicy::Copy& copy) {
  if (copy.from) files_.fetcher.note_origin(copy.checkpoint.file, *copy.from);
  const bool started = copier_.start("gt-copy", [this, checkpoint = copy.checkpoint,
                                                 given_up = inventory_.given_up()] {
    bool failed = false;
    try {
      shelve(files_, checkpoint, stop_, [&](protocol::Position load) { return !given_up.contains(load); });
    } catch (const std::exception& error) {
      failed = true;
      if (!stop_.raised()) context_.log.warn("cannot copy a checkpoint: {}", error.what());
    }
    asio::post(context_.io, [this, checkpoint, failed] {
      policy_.copy_ended(checkpoint.file, failed, now());
      note_available(inventory_.newest_complete());
    });
  });
  if (started) policy_.copy_began(copy, now());
}

}  // namespace gracetree::cluster
