#include "cluster/protocol/coordinator/load_watch.hpp"

namespace gracetree::protocol {
namespace {

/// A coordinator builds at a low priority, which on a busy machine gives it a tenth of a host's share.
constexpr int kSlowerBuild = 30;

}  // namespace

bool LoadWatch::flushed(const FileId& file) const {
  std::size_t copies = 0;
  for (const StoredFiles* checkpointer : root_.stored_files()) {
    if (std::find(checkpointer->flushed.begin(), checkpointer->flushed.end(), file) !=
        checkpointer->flushed.end())
      ++copies;
  }
  return copies >= root_.copies_needed();
}

std::optional<Abort> LoadWatch::poll(std::size_t silent, PollClock& clock) {
  const Time now = clock.now();
  if (!due_) hold_ = {};
  due_ = false;
  const std::optional<Stage>& stage = root_.ledger.files().staged();
  if (!stage) return std::nullopt;
  if (std::exchange(number_, stage->loads_before + 1) != stage->loads_before + 1) {
    since_ = wanted_at_ = needed_at_ = now;
    give_up_at_ = flush_deadline_ = build_deadline_ = std::nullopt;
    hold_ = {};
  }
  Readiness readiness = root_.children.readiness();
  if (readiness.number != number_) readiness = {};
  if (!readiness.failure.empty()) return Abort{stage->load, readiness.failure};

  const Duration patience = root_.config.unavailable_after;
  const bool wanted = readiness.loader != LoaderState::kAbsent;
  const bool safe = flushed(stage->file);
  // The file can crowd the reports of the loader's host out of a slow link. Once enough coordinators have it,
  // that excuses the silence only for a while.
  if (wanted || !safe) needed_at_ = now;
  const bool host_sends = readiness.arriving && !readiness.second_hand;
  if (wanted || (host_sends && now - needed_at_ <= 5 * patience)) wanted_at_ = now;
  if (now - wanted_at_ > 2 * patience) return Abort{stage->load, "the loader fell silent"};

  const std::size_t members = root_.ledger.members().size();
  const Time much_later = now + std::max(2 * (now - since_), 5 * patience);
  const bool half_are_ready = readiness.ready != 0 && 2 * std::size_t{readiness.ready} + silent >= members;
  if (!give_up_at_ && half_are_ready) give_up_at_ = much_later;
  const bool ready = readiness.ready + silent >= members || (give_up_at_ && now >= *give_up_at_);
  if (readiness.arriving) flush_deadline_ = build_deadline_ = std::nullopt;
  if (ready && readiness.ready != 0 && !flush_deadline_) flush_deadline_ = much_later + 10 * patience;
  if (!safe && flush_deadline_ && now >= *flush_deadline_)
    return Abort{stage->load, "too few coordinators could flush the file; their logs say why"};
  const bool built = readiness.built >= root_.copies_needed();
  if (flush_deadline_ && !build_deadline_) build_deadline_ = *flush_deadline_ + kSlowerBuild * (now - since_);
  if (!built && build_deadline_ && now >= *build_deadline_)
    return Abort{stage->load, "too few coordinators could build the file in time; their logs say why"};
  if (!wanted || !ready || !safe || !built) return std::nullopt;
  if (root_is_building() && give_up_at_ && now < *give_up_at_) return std::nullopt;
  if (readiness.ready < members) {
    for (const Member& member : root_.ledger.members()) {
      const Identity& host = member.identity;
      if (host.memory_bytes != 0 && host.memory_bytes < readiness.needed_bytes)
        return Abort{stage->load, host.name + " has too little shared memory for the file"};
      if (host.heap_bytes != 0 && host.heap_bytes < readiness.needed_bytes)
        return Abort{stage->load, host.name + " has too small a heap for the file"};
    }
  }
  due_ = true;
  confirmed_ = readiness.confirmed;
  const char* const obstacle = hold_.poll(root_, readiness, clock);
  if (obstacle == nullptr || due() != nullptr) return std::nullopt;
  return Abort{stage->load, obstacle};
}

bool LoadWatch::root_is_building() const {
  return std::ranges::any_of(root_.children.all(), [this](const Child& child) {
    const Readiness& own = child.report.readiness;
    return child.address == root_.store.head().owner && own.number == number_ && own.built == 0;
  });
}

bool LoadWatch::is_staged() const {
  const std::optional<Stage>& stage = root_.ledger.files().staged();
  return stage && stage->loads_before + 1 == number_;
}

const Stage* LoadWatch::due() const {
  const std::optional<Stage>& stage = root_.ledger.files().staged();
  return due_ && stage && is_staged() && confirmed_ >= root_.ledger.last_record() ? &*stage : nullptr;
}

}  // namespace gracetree::protocol
