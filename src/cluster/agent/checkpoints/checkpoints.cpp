#include "cluster/agent/checkpoints/checkpoints.hpp"

#include "cluster/files/wire.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// With one offer in hand, a coordinator that is off or overloaded is not worth the whole timeout.
constexpr auto kWaitForBetter = 100ms;
constexpr auto kPoll = 2ms;
/// After this long without a chunk, the coordinators are asked again which checkpoint they have.
constexpr auto kLongestStall = 4s;
/// Smaller checkpoints may come every second, and would fill the log.
constexpr std::uint64_t kNotableBytes = 8 << 20;

FileFetcher::OnStall patience_until(const StopFlag& stop, const char* what = "the checkpoint") {
  return [&stop, what](std::chrono::milliseconds stalled) {
    if (stop.raised()) throw Error("the agent is stopping");
    if (stalled > kLongestStall) throw Error(fmt::format("no member sends a sound copy of {}", what));
  };
}

CheckpointHeader read_header(MemberFiles& files, const CheckpointFile& checkpoint, std::istream& contents) {
  auto header = CheckpointHeader::read(contents);
  files.shelf.owner().check(header);
  if (header.point != checkpoint.point)
    throw Error("the checkpoint is of another point or history of the log");
  return header;
}

}  // namespace

void shelve(MemberFiles& files, const CheckpointFile& checkpoint, const StopFlag& stop,
            const std::function<bool(protocol::Position)>& needs_image) {
  const Pin pin = files.store.pin(checkpoint.file);
  files.fetcher.await_flushed(checkpoint.file, patience_until(stop));
  const auto contents = files.fetcher.open(checkpoint.file, patience_until(stop));
  const LastLoads last_loads = read_header(files, checkpoint, *contents).last_loads;
  const std::vector<Pin> images = pin_images(files.store, last_loads);
  for (bool expects = false; const LastLoad& load : last_loads) {
    if (!load.image || !needs_image || !needs_image(load.position)) continue;
    if (!std::exchange(expects, true)) files.shelf.expect_images(last_loads);
    files.fetcher.await_flushed(*load.image, patience_until(stop, "the state from before the last load"));
  }
  files.shelf.add(checkpoint, last_loads);
}

CheckpointHeader Checkpoints::header_at(const protocol::LogPoint& point, LastLoads last_loads) const {
  const CheckpointOwner& owner = files_.shelf.owner();
  return {owner.cluster, owner.application, point, std::move(last_loads), {context_.verdicts.save()}};
}

void Checkpoints::write(const CheckpointHeader& header, const Snapshot& snapshot) {
  const auto began = Clock::now();
  const Pin file = files_.store.put([&](std::ostream& out) {
    header.write(out);
    snapshot(out);
  });
  files_.shelf.add({header.point, *file}, header.last_loads);
  if (file->bytes < kNotableBytes) return;
  context_.log.info("wrote the checkpoint at position {}, {} bytes, in {:.2f} s", header.point.position.value,
                    file->bytes, std::chrono::duration<double>(Clock::now() - began).count());
}

Pin Checkpoints::write_image(Replica& replica, Part part) {
  return files_.store.put([&](std::ostream& out) { replica.snapshot_part(part, out); });
}

std::optional<CheckpointFile> Checkpoints::newest_whole() {
  files_.shelf.open();
  const auto is_whole = [this](const FileId& id) {
    return files_.store.verify(id, [this] { return stop_.raised(); });
  };
  // From an older checkpoint, the log makes the image again that a newer one names in vain.
  std::optional<CheckpointFile> without_image;
  for (const auto& held : files_.shelf.held()) {
    if (!is_whole(held.checkpoint.file)) continue;
    const auto has_whole_image = [&](const LastLoad& load) { return !load.image || is_whole(*load.image); };
    if (std::ranges::all_of(held.last_loads, has_whole_image)) return held.checkpoint;
    if (!without_image) without_image = held.checkpoint;
  }
  return without_image;
}

std::optional<std::pair<CheckpointOffer, MemberIndex>> Checkpoints::best_offer(protocol::Position at_least) {
  const std::uint64_t needed = std::max<std::uint64_t>(at_least.value, 1);
  std::map<MemberIndex, std::shared_future<Requests::Reply>> asked;
  const auto ask = [&](MemberIndex member) {
    asked[member] = ask_about_files(context_, member, CheckpointerState::question({needed}));
  };
  const auto coordinators = context_.coordinators();
  for (const MemberId checkpointer : coordinators.all()) ask(checkpointer);
  const bool is_cut_off = !coordinator_answered_.exchange(false);
  if (const MemberId parent = files_.parent; is_cut_off && !coordinators.is_one(parent)) ask(parent);
  std::optional<std::pair<CheckpointOffer, MemberIndex>> best;
  std::tuple<bool, bool, protocol::Position> best_rank;
  for (const auto began = Clock::now(); !asked.empty() && !stop_.raised();) {
    if (Clock::now() - began > (best && best->first.with_image ? kWaitForBetter : kFileQuestionTimeout))
      break;
    asked.begin()->second.wait_for(kPoll);
    std::erase_if(asked, [&](const auto& each) {
      const auto& [checkpointer, reply] = each;
      if (reply.wait_for(0s) != std::future_status::ready) return false;
      const auto state = CheckpointerState::from(reply.get());
      if (state && coordinators.is_one(checkpointer)) coordinator_answered_ = true;
      if (!state || !state->offer || state->offer->checkpoint.point.position < at_least) return true;
      const std::tuple rank(state->news.follows, state->offer->with_image,
                            state->offer->checkpoint.point.position);
      if (best && rank <= best_rank) return true;
      best = {*state->offer, checkpointer};
      best_rank = rank;
      is_divided_ = state->divided && !context_.is_coordinator();
      return true;
    });
  }
  return best;
}

// A name that is damaged hides its checkpoint, of which this member or a host may have a sound copy. Later
// ones may have displaced it from every shelf, though, so each of those gets its turn too.
std::optional<CheckpointFile> Checkpoints::next_to_mend(protocol::Position at_least) {
  const auto shelved = files_.shelf.held();
  const std::lock_guard lock(logged_mutex_);
  if (!logged_ || logged_->point.position < at_least) return std::nullopt;
  std::vector<CheckpointFile> candidates{*logged_};
  for (const auto& held : shelved) {
    if (held.checkpoint.point.position > logged_->point.position) candidates.push_back(held.checkpoint);
  }
  return candidates[tries_to_mend_++ % candidates.size()];
}

CheckpointFile Checkpoints::find(protocol::Position at_least) {
  // What could not be read before may be readable now, and is then among the offers.
  if (context_.is_coordinator()) newest_whole();
  auto offer = best_offer(at_least);
  if (const auto next = !offer && context_.is_coordinator() ? next_to_mend(at_least) : std::nullopt)
    offer.emplace(CheckpointOffer{*next}, context_.id());
  if (!offer)
    throw Error(fmt::format("no coordinator offers a checkpoint from position {} on", at_least.value));
  const CheckpointFile checkpoint = offer->first.checkpoint;
  fetching_ = files_.store.pin(checkpoint.file);
  if (!files_.store.has_copy(checkpoint.file)) {
    context_.log.info("fetching {}the checkpoint at position {}, {} bytes", is_divided_ ? "parts of " : "",
                      checkpoint.point.position.value, checkpoint.file.bytes);
  }
  files_.fetcher.note_origin(checkpoint.file, offer->second);
  if (context_.is_coordinator())
    shelve(files_, checkpoint, stop_, [with_image = offer->first.with_image](auto) { return with_image; });
  return checkpoint;
}

void Checkpoints::note_logged(const CheckpointFile& checkpoint) {
  const std::lock_guard lock(logged_mutex_);
  logged_ = checkpoint;
}

void Checkpoints::load(const CheckpointFile& checkpoint, const FileFetcher::OnStall& check,
                       const Restore& restore) {
  using Pace = FileFetcher::Pace;
  const auto on_stall = [&, patience = patience_until(stop_)](auto stalled) {
    patience(stalled);
    if (check) check(stalled);
  };
  const auto contents = files_.fetcher.open(checkpoint.file, on_stall, nullptr,
                                            context_.is_coordinator() ? Pace::kFull : Pace::kAheadOfDisk);
  restore(read_header(files_, checkpoint, *contents), *contents);
  // A replica that caught the stream's exception must not take a part of the snapshot for the whole.
  contents->rethrow_failure();
  fetching_.reset();
}

void Checkpoints::load_parts(const CheckpointFile& checkpoint, const Restore& restore) {
  const auto contents = files_.fetcher.open_parts(checkpoint.file, patience_until(stop_));
  restore(read_header(files_, checkpoint, *contents), *contents);
  contents->rethrow_failure();
  fetching_.reset();
}

}  // namespace gracetree::cluster
