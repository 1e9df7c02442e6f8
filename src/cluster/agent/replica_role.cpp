#include "cluster/agent/replica_role.hpp"

namespace gracetree::cluster {
namespace {

/// Ticks, not time, so that an agent that was paused does not blame its replica.
constexpr unsigned kTicksUntilStuck = 15;
/// A healthy host knows itself to have been current within half of this.
constexpr std::chrono::seconds kStaleAfter{2};

bool is_same_call(const Applier::Trouble& a, const Applier::Trouble& b) {
  return a.call != nullptr && a.call == b.call && a.position == b.position &&
         a.jobs_finished == b.jobs_finished;
}

}  // namespace

ReplicaRole::ReplicaRole(Context& context, Domain& domain, Replica& replica, ResumeState& resume,
                         const fs::path& folder, std::function<void()> moved)
    : context_(context),
      resume_(resume),
      files_(context, folder, replica.application()),
      cache_(context.is_coordinator() ? nullptr : std::make_unique<HostCache>(context, files_, folder)),
      applier_(context, domain, replica, resume, files_, cache_.get(), std::move(moved)),
      origin_(context, folder, files_.store, applier_, resume) {
  if (context.is_coordinator()) checkpointer_.emplace(context, resume, files_, applier_);
}

void ReplicaRole::poll(protocol::Host* host) {
  origin_.poll();
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  if (ledger == nullptr) return;
  // The applier must know of the join before it hears of a trim past it.
  if (const protocol::Member* self = ledger->find({resume_.incarnation}))
    applier_.note_unread(self->joined_at);
  applier_.note_trimmed(ledger->trimmed().position);
  applier_.note_reclaimable(ledger->reclaimed_through());
  if (checkpointer_) checkpointer_->hurry(*host, *ledger);
  if (!ledger->files().staged() && staging_ == protocol::LoadId{} && !staged_file_) return;
  follow_staging(*host, *ledger);
  if (checkpointer_) checkpointer_->poll(host);
}

void ReplicaRole::follow_staging(protocol::Host& host, const protocol::Ledger& ledger) {
  const protocol::FileLedger& files = ledger.files();
  const auto& staged = files.staged();
  const protocol::LoadId load = staged ? staged->load : protocol::LoadId{};
  if (const protocol::LoadId before = std::exchange(announced_, load); before != load) {
    const protocol::LoadEnd* end = files.end_of(before);
    if (!checkpointer_ && end != nullptr && end->switched_at != protocol::Position{})
      loaded_file_ = staged_file_;
    staged_file_ = staged ? files_.store.pin(staged->file) : nullptr;
    if (const protocol::Member* origin = staged ? ledger.find(staged->origin) : nullptr)
      files_.fetcher.note_origin(staged->file, origin->identity.address);
  }
  // The ledger may be ahead of the replica, which holds one staged file at a time.
  if (staging_ != load && applier_.marks().applied >= last_switch(ledger)) {
    staging_ = load;
    applier_.stage(staged);
  }
  if (!staged) return host.set_readiness({});

  protocol::Readiness readiness{.number = staged->loads_before + 1};
  if (LoadRequest* request = origin_.waiting_for(load)) request->confirm(ledger.last_record(), readiness);
  const bool is_member = context_.host() != nullptr;
  if (const Stager::Status status = applier_.staging(); status.load == load) {
    readiness.ready = is_member && status.ready ? 1 : 0;
    readiness.built = checkpointer_ && status.ready ? 1 : 0;
    readiness.needed_bytes = status.needed_bytes;
    if (!status.failure.empty())
      readiness.failure = fmt::format("{} cannot stage the file: {}", context_.member().name, status.failure);
  }
  constexpr std::chrono::seconds kLately{2};
  const auto lately = FileFetcher::Clock::now() - kLately;
  readiness.arriving = checkpointer_ && files_.fetcher.part_came_at(staged->file) > lately;
  readiness.second_hand = readiness.arriving && files_.fetcher.host_sent_at() <= lately;
  // A smaller load may be what gives a failing coordinator its memory back.
  if (checkpointer_ && !applier_.trouble().failure.empty()) readiness.built = 1;
  // A member that cannot apply the log would never become ready.
  if (const std::string why = problem(); !checkpointer_ && readiness.failure.empty() && !why.empty())
    readiness.failure = fmt::format("{} does not keep up: {}", context_.member().name, why);
  readiness.failure.resize(std::min(readiness.failure.size(), protocol::kMaxTextBytes));
  host.set_readiness(std::move(readiness));
}

void ReplicaRole::tick(protocol::Host* host) {
  const Applier::Trouble before = std::exchange(trouble_, applier_.trouble());
  ticks_in_one_call_ = is_same_call(trouble_, before) ? ticks_in_one_call_ + 1 : 0;
  if (ticks_in_one_call_ == kTicksUntilStuck) context_.log.warn("{}", problem());

  if (host != nullptr && host->ledger() != nullptr) note_ledger(*host->ledger());
  if (checkpointer_) return checkpointer_->tick(host);
  if (const auto parent = host != nullptr ? host->status().parent : std::nullopt) {
    files_.parent = *parent;
    files_.fetcher.note_parent(*parent);
  }
  // A host that is catching up has its cache and its fetches to itself.
  if (context_.host == nullptr || context_.host() == nullptr) return;
  // Behind a trim, the file would share the link with the checkpoint that takes its place.
  const protocol::Position applied = applier_.marks().applied;
  if (applied >= last_switch(*host->ledger()) || applied < host->ledger()->trimmed().position)
    drop_unfinished_file();
  const std::optional<protocol::Time> current_at = host->current_at();
  cache_->note_lag(host->ledger()->standing({resume_.incarnation}).slow || !current_at ||
                   now() - *current_at > kStaleAfter);
  if (const auto& logged = host->ledger()->files().checkpoints(); !logged.empty())
    cache_->note_checkpoint(logged.back());
  files_.collect();
}

void ReplicaRole::note_left() {
  applier_.note_left();
  announced_ = {};
  staging_.reset();
  staged_file_.reset();
  drop_unfinished_file();
}

// A file is fetched for as long as it is pinned, even if no member has it any more.
void ReplicaRole::drop_unfinished_file() {
  if (loaded_file_ && !files_.store.is_whole(*loaded_file_)) loaded_file_.reset();
}

void ReplicaRole::note_ledger(const protocol::Ledger& ledger) {
  if (const auto& logged = ledger.files().checkpoints(); !logged.empty()) applier_.note_logged(logged.back());
  // A host admits readers only once it has applied its own join, and a coordinator never joins.
  const protocol::Incarnation self{resume_.incarnation};
  if (const protocol::Member* member = ledger.find(self)) {
    applier_.note_unread(member->joined_at);
  } else if (checkpointer_ || !ledger.departure(self)) {
    applier_.note_unread(ledger.point().position);
  }
}

std::string ReplicaRole::problem() const {
  const Applier::Trouble now = applier_.trouble();
  if (!now.failure.empty()) return fmt::format("{} (at position {})", now.failure, now.position.value);
  if (ticks_in_one_call_ < kTicksUntilStuck || !is_same_call(now, trouble_)) return {};
  return fmt::format("the replica has not returned from {} (at position {})", now.call, now.position.value);
}

void ReplicaRole::add_notices(std::vector<protocol::Notice>& notices) const {
  // The root ignores this from a host that is not in its ledger, which holds no free.
  if (std::string detail = problem(); !detail.empty()) {
    notices.push_back({ticks_in_one_call_ >= kTicksUntilStuck ? "replica-stuck" : "replica-failed", "replica",
                       std::move(detail), trouble_.position.value});
  }
}

}  // namespace gracetree::cluster
