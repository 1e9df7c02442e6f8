#include "cluster/store/archiver.hpp"

#include "cluster/files/unused_name.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/etcd/backlog.hpp"
#include "cluster/store/log_check.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::batch_key;
using protocol::Head;

constexpr auto kPeriod = 200ms;
/// While the log stands still. It is well within kKeepingUp.
constexpr auto kQuietPeriod = 1s;
constexpr auto kStartPoll = 5ms;
/// How long the replica's feed may trail etcd's head, before etcd is read in its place.
constexpr auto kFeedWait = 400ms;
constexpr auto kFeedPoll = 20ms;
constexpr auto kEvictionPeriod = 300ms;
/// Copying this much ends that period, since etcd's file keeps the room of the most that it has held.
constexpr std::uint64_t kEvictionBytes = 1 << 20;
/// An archive that has taken nothing from etcd for this long is not waited for.
constexpr auto kKeepingUp = 2s;
/// Enough for the moments after a restart, and within the room that etcd needs in order to start.
constexpr int kMostStalledDeposits = 8;
constexpr auto kAskTimeout = 400ms;
constexpr std::uint64_t kPageBytes = 2 << 20;
constexpr std::uint64_t kMinPageBatches = 4;
constexpr std::uint64_t kMaxPageBatches = 256;
constexpr std::uint64_t kCheckBytesPerRound = 16 << 20;
constexpr const char* kSetAsideName = "unreadable-archive";

Head head_of(const protocol::StoreReply& reply) { return protocol::decode_stored<Head>(reply.head); }

std::uint64_t number_of(const std::string& key) { return std::stoull(key.substr(key.find('/') + 1)); }

[[noreturn]] void throw_missing(const std::string& key) {
  throw Error("no coordinator that answers has archived " + key);
}

bool starts_at(const std::string& key, const std::vector<protocol::Frame>& values) {
  return !values.empty() && batch_key(BatchReference::to(values.front()).point.batches) == key;
}

std::optional<BatchReference> reference_at(const std::string& key,
                                           const std::vector<protocol::Frame>& values) {
  return starts_at(key, values) ? BatchReference::parse(*values.front()) : std::nullopt;
}

std::unique_ptr<Archive> open_if_it_leads_to(const fs::path& folder, const protocol::LogPoint& end,
                                             std::uint64_t after) try {
  auto archive = std::make_unique<Archive>(folder);
  return end.batches > after && archive->leads_to(end, after) ? std::move(archive) : nullptr;
} catch (const std::runtime_error&) {
  return nullptr;
}

}  // namespace

Archiver::Archiver(Context& context, const etcd::Supervisor& supervisor)
    : context_(context),
      self_(context.self),
      folder_(context.config.directory_of(self_) / "archive"),
      requests_(context.requests),
      log_(context.log),
      is_quiet_(context.is_quiet),
      supervisor_(supervisor),
      page_batches_(kMinPageBatches),
      links_(context, stop_,
             {.read = std::bind_front(&Archiver::read_own, this),
              .read_file = std::bind_front(&BatchFiles::read, &files_),
              .write_file = [this](const auto& point, const auto& source) {
                keep_deposit([&] { files_.write(point, source); });
              }}) {
  requests_.serve(Service::kArchiveEnd, [this](std::string_view, const Requests::Respond& respond) {
    const auto end = current_end();
    respond(end ? Requests::Reply(pack(*end)) : std::nullopt);
  });
  thread_ = start_thread("gt-archive", [this] { run(); });
  context.note_delivery = std::bind_front(&RecentBatches::add, &recent_);
}

Archiver::~Archiver() {
  context_.note_delivery = nullptr;
  stop_.raise();
  thread_.join();
}

Archiver::Health Archiver::health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

std::string Archiver::find_vanished_file() const try {
  std::unique_lock lock(mutex_);
  const auto archive = archive_;
  lock.unlock();
  const auto missing = archive ? archive->find_missing_file() : std::nullopt;
  return missing ? fmt::format("{} has gone from its disk", files_.path_of(*missing).string()) : "";
} catch (const fs::filesystem_error& error) {
  return error.what();
}

void Archiver::complete(const protocol::KeyRange& range, protocol::StoreReply& reply) {
  const auto head = head_of(reply);
  const bool in_log = range.begin > batch_key(head.erased) && range.begin <= batch_key(head.point.batches);
  const Frames in_etcd = std::exchange(reply.values, resolve(reply.values));
  if (!in_log || starts_at(range.begin, reply.values)) return;
  // A root repeats a read that is slow, and doing each repeat afresh would make all of them slower.
  std::packaged_task<Frames()> read([&] { return read_anywhere(range, in_etcd); });
  std::unique_lock lock(reads_mutex_);
  const auto [entry, is_first] = reads_.try_emplace(range.begin + range.end, read.get_future());
  const auto result = entry->second;
  lock.unlock();
  if (is_first) {
    read();
    lock.lock();
    reads_.erase(entry);
    lock.unlock();
  }
  reply.values = result.get();
  if (reply.values.empty()) throw_missing(range.begin);
}

Archiver::Frames Archiver::resolve(const Frames& values) const {
  Frames frames;
  std::uint64_t from_files = 0;
  for (protocol::Frame value : values) {
    if (const auto reference = BatchReference::parse(*value)) {
      value = from_files < kPageBytes ? files_.read(reference->point) : nullptr;
      if (!value) break;
      from_files += value->size();
    }
    frames.push_back(std::move(value));
  }
  return frames;
}

protocol::Frame Archiver::deposit(const std::shared_ptr<const protocol::Batch>& batch) {
  keep_deposit([&] {
    auto flushed_by_peers = links_.deposit(batch);
    files_.write(batch->point, *batch->frame);
    if (!flushed_by_peers.get()) throw Error("too few other coordinators took the batch");
  });
  return protocol::share(BatchReference{batch->previous, batch->point}.value());
}

void Archiver::keep_deposit(const std::function<void()>& write) {
  std::unique_lock lock(mutex_);
  if (!archive_ || !damage_.empty()) throw Error("the archive is not open, or is damaged");
  if (Clock::now() - kept_up_at_ >= kKeepingUp) {
    if (stalled_deposits_ == kMostStalledDeposits) throw Error("the archive has stopped copying the log");
    ++stalled_deposits_;
  }
  worth_keeping_ = true;
  const auto before = times_set_aside_;
  lock.unlock();
  write();
  lock.lock();
  if (times_set_aside_ != before) throw Error("the archive was set aside");
}

Archiver::Frames Archiver::read_anywhere(const protocol::KeyRange& range, const Frames& in_etcd) {
  Frames frames;
  const auto own = read_own(range);
  for (const auto frame : own.frames) frames.push_back(protocol::share(std::string(frame)));
  if (starts_at(range.begin, frames)) return frames;
  frames.clear();
  if (const auto reference = reference_at(range.begin, in_etcd)) {
    if (auto frame = links_.fetch_file(reference->point)) frames.push_back(std::move(frame));
    return frames;
  }
  links_.fetch(number_of(range.begin) - 1, number_of(range.end) - 1,
               [&](const auto& batch) { frames.push_back(batch->frame); });
  return frames;
}

Archive::Page Archiver::read_own(const protocol::KeyRange& range) {
  std::unique_lock lock(mutex_);
  const auto archive = archive_;
  lock.unlock();
  try {
    if (archive) return archive->read(range);
  } catch (const Malformed& damage) {
    lock.lock();
    if (archive == archive_) damage_ = damage.what();
  } catch (const Error& error) {
    log_.warn("cannot read the archive: {}", error.what());  // It may be sound, and another may answer.
  }
  return {};
}

std::optional<std::uint64_t> Archiver::current_end() const {
  const std::lock_guard lock(mutex_);
  const bool current = through_ != 0 && damage_.empty() && Clock::now() - kept_up_at_ < kKeepingUp;
  return current ? std::optional(through_) : std::nullopt;
}

void Archiver::run() {
  bool found_nothing = false;
  const auto is_idle = [&] { return found_nothing && is_quiet_ && supervisor_.health().serving; };
  for (std::chrono::milliseconds pause{}; stop_.rest(pause, kQuietPeriod, is_idle);) {
    pause = kPeriod;
    found_nothing = false;
    try {
      std::unique_lock lock(mutex_);
      if (!damage_.empty()) set_aside(damage_);
      lock.unlock();
      if (!archive_) {
        auto opened = std::make_shared<Archive>(folder_);
        found_through_ = opened->span().through;
        const std::lock_guard opening(mutex_);
        archive_ = std::move(opened);
      }
      if (!choose_etcd()) {
        set_filled(false);
        pause = kStartPoll;
        continue;
      }
      const auto before = through_;
      const auto next_at = Clock::now() + kPeriod;
      const bool has_more = copy();
      if (Clock::now() - evicted_at_ >= kEvictionPeriod || copied_bytes_ >= kEvictionBytes) evict();
      pause = has_more ? 0ms
                       : std::max(0ms, std::chrono::ceil<std::chrono::milliseconds>(next_at - Clock::now()));
      found_nothing = through_ == before;
    } catch (const etcd::Unavailable&) {
      pause = kPeriod / 4;  // The supervisor reports it.
      if (reads_voter_) client_.reset();
    } catch (const Malformed& damage) {
      const std::lock_guard lock(mutex_);
      damage_ = damage.what();
    } catch (const std::exception& error) {
      explain(fmt::format("cannot archive the log: {}", error.what()));
    }
  }
}

// A learner runs no etcd, and reads a voter's. Returns whether there is one to read.
bool Archiver::choose_etcd() {
  const bool is_learner = supervisor_.is_learner();
  if (std::exchange(reads_voter_, is_learner) != is_learner || !client_) {
    client_ = std::make_unique<etcd::Client>(
        context_.config, self_, is_learner ? supervisor_.voters().voter(turn_++) : context_.member(),
        [this] { return stop_.raised(); });
  }
  return is_learner || supervisor_.health().serving;
}

// The caller holds mutex_.
void Archiver::set_aside(std::string_view why) {
  log_.warn("setting aside {} and copying the log again: {}", folder_.string(), why);
  archive_.reset();
  ++times_set_aside_;
  through_ = 0;
  health_.filled = false;
  fills_at_.reset();
  checked_ = 0;
  searched_at_.reset();
  doubts_peers_ = true;
  if (worth_keeping_ && fs::exists(folder_))
    rename_durably(folder_, unused_name(folder_.parent_path() / kSetAsideName));
  fs::remove_all(folder_);
  worth_keeping_ = false;
  damage_.clear();
}

// Returns whether there is more to do at once.
bool Archiver::copy() {
  const auto span = archive_->span();
  const auto head = head_of(client_->transact({}));
  if (span.through > head.point.batches ||
      (span.through == head.point.batches && span.hash != 0 && span.hash != head.point.hash)) {
    throw Malformed("it holds batches that etcd has lost");
  }
  if (span.erased > head.erased) throw Malformed("it has dropped batches that the log still has");
  if (span.through < head.erased) {
    archive_->update(head.erased, {});
    return true;
  }
  // Only etcd can show that an archive has no gap to fill.
  Batches batches = health().filled ? await_recent(head) : Batches();
  if (batches.empty() && span.through < head.point.batches) {
    batches = read_etcd(head);
    if (batches.empty()) {
      // A trim may have come between the two reads.
      if (const auto later = head_of(client_->transact({})); later.erased <= span.through)
        copy_from_peers(later);
      return true;
    }
  }
  append(head.erased, batches);
  bool has_unchecked = false;
  if (copy_missing_files()) {
    explain("");
    // Any batch that is yet to be copied may be a reference, whose file this disk has lost.
    if (!fills_at_) fills_at_ = head.point.batches;
    has_unchecked = !check_stored_batches();
    if (through_ >= fills_at_ && !has_unchecked) set_filled(true);
  }
  const std::lock_guard lock(mutex_);
  kept_up_at_ = Clock::now();
  return has_unchecked || through_ < head.point.batches;
}

// Reads some more of what the archive held when it was opened, and returns whether that was the last. Once
// this disk counts as a copy, the operator may replace another.
bool Archiver::check_stored_batches() {
  checked_ = std::max(checked_, archive_->span().erased);
  for (std::uint64_t bytes = 0; checked_ < found_through_ && bytes < kCheckBytesPerRound; ++checked_) {
    const auto page = archive_->read(protocol::batches_between(checked_, checked_ + 1));
    if (page.frames.empty() && archive_->find_missing_file()) return false;
    if (page.frames.empty()) throw Malformed("a batch in it is missing");
    bytes += page.frames.front().size() + protocol::kBatchOverheadBytes;
  }
  return checked_ >= found_through_;
}

Batches Archiver::await_recent(const Head& head) {
  const auto after = archive_->span().through;
  const auto deadline = Clock::now() + kFeedWait;
  while (recent_.are_coming(after, head.point) && Clock::now() < deadline) {
    if (!stop_.sleep(kFeedPoll)) break;
  }
  return recent_.between(after, head.point);
}

// Empty if etcd lacks the archive's next batch.
Batches Archiver::read_etcd(const Head& head) {
  const auto after = archive_->span().through;
  // A read past the head would fetch the pieces of an unfinished batch again and again.
  const auto range = protocol::batches_between(after, std::min(head.point.batches, after + page_batches_));
  const Frames in_etcd = client_->transact({.read = range}).values;
  Frames values = resolve(in_etcd);
  if (const auto absent = values.empty() ? reference_at(range.begin, in_etcd) : std::nullopt) {
    set_filled(false);
    values = {links_.fetch_file(absent->point)};
    if (!values.front()) throw_missing(range.begin);
    files_.write(absent->point, *values.front());
  }
  if (!starts_at(range.begin, values)) return {};
  Batches batches;
  std::uint64_t largest = 1;
  for (const auto& value : values) {
    batches.push_back(protocol::open_batch(value));
    largest = std::max<std::uint64_t>(largest, value->size());
  }
  page_batches_ = std::clamp(kPageBytes / largest, kMinPageBatches, kMaxPageBatches);
  return batches;
}

void Archiver::copy_from_peers(const Head& head) {
  const auto began = Clock::now();
  set_filled(false);
  Batches page;
  std::uint64_t bytes = 0;
  const auto after = archive_->span().through;
  const ArchiveLinks::Take take = [&](auto batch) {
    explain("copying the log from another coordinator");
    bytes += batch->frame->size();
    page.push_back(std::move(batch));
    if (bytes < kPageBytes) return;
    append(head.erased, std::exchange(page, {}));
    bytes = 0;
  };
  // A peer may hold the very history for which this archive was set aside, and the two could hand it back and
  // forth for ever. One that only lags has no proof either, so it is still asked, but last.
  const bool found = (doubts_peers_ && copy_from_proven(head, take)) ||
                     links_.fetch(after, head.point.batches, take) || copy_from_set_aside(head);
  if (!found) throw_missing(batch_key(after + 1));
  append(head.erased, page);
  // An archive that is nearly level is waited for. Otherwise each batch could leave etcd just ahead of it.
  const std::lock_guard lock(mutex_);
  if (Clock::now() - began < kKeepingUp) kept_up_at_ = Clock::now();
}

// Copies from an archive whose hashes lead to the batches in etcd.
bool Archiver::copy_from_proven(const Head& head, const ArchiveLinks::Take& take) {
  const auto after = archive_->span().through;
  const protocol::LogPoint end = last_evicted(*client_, head.point);
  return end.batches > after &&
         (links_.fetch(after, head.point.batches, take, end) || copy_from_set_aside(head));
}

// An archive that was set aside for another log is of use again once the operator has put its own log back.
bool Archiver::copy_from_set_aside(const Head& head) {
  if (searched_at_ == archive_->span().through) return false;
  const protocol::LogPoint end = last_evicted(*client_, head.point);
  searched_at_ = archive_->span().through;
  for (const std::string& name : list_directory(folder_.parent_path())) {
    if (!name.starts_with(kSetAsideName)) continue;
    const auto earlier = open_if_it_leads_to(folder_.parent_path() / name, end, archive_->span().through);
    if (!earlier || earlier->span().through > head.point.batches) continue;
    explain("copying the log from " + name);
    searched_at_.reset();  // A write may fail.
    while (archive_->span().through < end.batches) {
      Batches page;
      std::uint64_t number = archive_->span().through;
      for (std::uint64_t bytes = 0; number < end.batches && bytes < kPageBytes;
           bytes += page.back()->frame->size()) {
        if (!page.emplace_back(earlier->batch(++number))) throw Error(name + " changed while it was read");
      }
      append(head.erased, page);
    }
    return true;
  }
  return false;
}

// False if no peer gives one. The archive then goes on without it, until a trim has passed it.
bool Archiver::copy_missing_files() {
  while (const auto missing = archive_->find_missing_file()) {
    set_filled(false);
    const auto frame = links_.fetch_file(*missing);
    if (!frame) {
      explain(fmt::format("{} has gone, and no coordinator that answers has it",
                          files_.path_of(*missing).string()));
      return false;
    }
    files_.write(*missing, *frame);
  }
  return true;
}

void Archiver::append(std::uint64_t erased, const Batches& batches) {
  archive_->update(erased, batches);
  archive_->require_in_place();
  for (const auto& batch : batches) copied_bytes_ += batch->frame->size();
  const auto bytes = archive_->bytes();
  const std::lock_guard lock(mutex_);
  health_.bytes = bytes;
  stalled_deposits_ = 0;
  through_ = archive_->span().through;
}

// The first coordinator that keeps up does this for all. Doing it twice would be harmless.
void Archiver::evict() {
  const bool is_pressed = supervisor_.bytes_in_use() > etcd::kBacklogOfLaggard;
  std::vector ends{current_end().value_or(0)};
  if (ends.front() <= evicted_) return;
  bool first = true;
  const etcd::VoterList voters = supervisor_.voters().list;
  if (!voters.names.contains(context_.id())) return;
  for (const auto& [peer, name] : voters.names) {
    if (peer == context_.id() || !first) continue;
    const auto reply = requests_.call_and_wait(peer, Service::kArchiveEnd, {}, kAskTimeout);
    if (!reply) continue;
    std::string_view in = *reply;
    ends.push_back(take<std::uint64_t>(in));
    first = context_.id() < peer || is_pressed;
  }
  evicted_at_ = Clock::now();
  copied_bytes_ = 0;
  if (!first || ends.size() < voters.majority()) return;
  std::ranges::sort(ends, std::greater());
  const auto through = is_pressed ? ends[voters.majority() - 1] : ends.back();
  if (through <= evicted_) return;
  client_->erase(protocol::batches_between(0, through));
  evicted_ = through;
}

void Archiver::set_filled(bool filled) {
  const std::lock_guard lock(mutex_);
  health_.filled = filled;
  worth_keeping_ |= filled;
  doubts_peers_ &= !filled;
  if (!filled) fills_at_.reset();
}

void Archiver::explain(const std::string& detail) {
  const std::lock_guard lock(mutex_);
  if (detail == health_.detail) return;
  log_.info("{}", detail.empty() ? "the archive is up to date" : detail);
  health_.detail = detail;
}

}  // namespace gracetree::cluster
