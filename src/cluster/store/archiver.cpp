#include "cluster/store/archiver.hpp"

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::batch_key;
using protocol::Head;

constexpr MemberIndex kCoordinators = 3;
constexpr auto kPeriod = 200ms;
constexpr auto kStartPoll = 5ms;
constexpr auto kEvictionPeriod = 300ms;
/// An archive that has taken nothing from etcd for this long is not waited for.
constexpr auto kKeepingUp = 2s;
constexpr auto kAskTimeout = 400ms;
constexpr auto kReadTimeout = 2s;
constexpr std::uint64_t kPageBytes = 2 << 20;
constexpr std::uint64_t kMinPageBatches = 4;
constexpr std::uint64_t kMaxPageBatches = 256;

Head head_of(const protocol::StoreReply& reply) {
  return reply.head.empty() ? Head{} : protocol::decode<Head>(reply.head);
}

bool starts_at(const std::string& key, const std::vector<protocol::Frame>& values) {
  return !values.empty() && batch_key(protocol::open_batch(values.front())->point.batches) == key;
}

void put_sized(std::string& out, std::string_view bytes) {
  put(out, static_cast<std::uint32_t>(bytes.size()));
  out += bytes;
}

std::string take_sized(std::string_view& in) { return std::string(take_bytes(in, take<std::uint32_t>(in))); }

}  // namespace

Archiver::Archiver(const Config& config, MemberIndex self, Requests& requests, spdlog::logger& log,
                   const etcd::Supervisor& supervisor)
    : self_(self),
      folder_(config.directory_of(self) / "archive"),
      requests_(requests),
      log_(log),
      supervisor_(supervisor),
      client_(config, self, self, [this] { return stop_.raised(); }),
      page_batches_(kMinPageBatches),
      source_((self + 1) % kCoordinators) {
  serve();
  thread_ = start_thread("gt-archive", [this] { run(); });
}

Archiver::~Archiver() {
  stop_.raise();
  thread_.join();
}

Archiver::Health Archiver::health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

bool Archiver::complete(const protocol::KeyRange& range, protocol::StoreReply& reply) {
  const auto head = head_of(reply);
  const bool in_log = range.begin > batch_key(head.erased) && range.begin <= batch_key(head.point.batches);
  if (!in_log || starts_at(range.begin, reply.values)) return false;
  reply.values = read_own(range);
  MemberIndex peer = source_;
  for (MemberIndex tried = 0; !starts_at(range.begin, reply.values);
       ++tried, peer = (peer + 1) % kCoordinators) {
    if (tried == kCoordinators) throw Error("no coordinator that answers has archived " + range.begin);
    if (peer == self_) continue;
    source_ = peer;
    reply.values = read_from(peer, range);
  }
  return true;
}

std::vector<protocol::Frame> Archiver::read_own(const protocol::KeyRange& range) {
  std::unique_lock lock(mutex_);
  const auto archive = archive_;
  lock.unlock();
  std::vector<protocol::Frame> frames;
  try {
    for (const auto& batch : archive ? archive->read(range) : Batches()) frames.push_back(batch->frame);
  } catch (const Malformed& damage) {
    lock.lock();
    if (archive == archive_) damage_ = damage.what();
  } catch (const Error& error) {
    log_.warn("cannot read the archive: {}", error.what());  // It may be sound, and another may answer.
  }
  return frames;
}

std::vector<protocol::Frame> Archiver::read_from(MemberIndex peer, const protocol::KeyRange& range) {
  std::string request;
  put_sized(request, range.begin);
  put_sized(request, range.end);
  const auto reply = requests_.call_and_wait(peer, Service::kArchivedBatches, request, kReadTimeout);
  std::vector<protocol::Frame> frames;
  for (auto in = reply ? *reply : std::string_view(); !in.empty();)
    frames.push_back(protocol::share(take_sized(in)));
  return frames;
}

void Archiver::serve() {
  requests_.serve(Service::kArchiveEnd, [this](std::string_view, const Requests::Respond& respond) {
    const auto end = current_end();
    respond(end ? Requests::Reply(pack(*end)) : std::nullopt);
  });
  requests_.serve(Service::kArchivedBatches, [this](std::string_view in, const Requests::Respond& respond) {
    server_.post([this, respond, range = protocol::KeyRange{take_sized(in), take_sized(in)}] {
      std::string page;
      for (const auto& frame : read_own(range)) {
        if (page.size() < kPageBytes) put_sized(page, *frame);
      }
      respond(std::move(page));
    });
  });
}

std::optional<std::uint64_t> Archiver::current_end() const {
  const std::lock_guard lock(mutex_);
  const bool current = through_ != 0 && damage_.empty() && Clock::now() - kept_up_at_ < kKeepingUp;
  return current ? std::optional(through_) : std::nullopt;
}

void Archiver::run() {
  for (std::chrono::milliseconds pause{}; stop_.sleep(pause);) {
    pause = kPeriod;
    try {
      std::unique_lock lock(mutex_);
      if (!damage_.empty()) set_aside(damage_);
      lock.unlock();
      if (!archive_) {
        auto opened = std::make_shared<Archive>(folder_);
        const std::lock_guard opening(mutex_);
        archive_ = std::move(opened);
      }
      if (!supervisor_.health().serving) {
        set_filled(false);
        pause = kStartPoll;
        continue;
      }
      if (copy_page()) pause = 0ms;
      if (Clock::now() - evicted_at_ >= kEvictionPeriod) evict();
    } catch (const etcd::Unavailable&) {
      pause = kPeriod / 4;  // The supervisor reports it.
    } catch (const Malformed& damage) {
      const std::lock_guard lock(mutex_);
      damage_ = damage.what();
    } catch (const std::exception& error) {
      explain(fmt::format("cannot archive the log: {}", error.what()));
    }
  }
}

// The caller holds mutex_.
void Archiver::set_aside(std::string_view why) {
  log_.warn("setting aside {} and copying the log again: {}", folder_.string(), why);
  archive_.reset();
  through_ = 0;
  health_.filled = false;
  // An earlier archive may hold the last copy of a batch, so none is ever replaced.
  auto aside = folder_.parent_path() / "unreadable-archive";
  for (int count = 2; fs::exists(aside); ++count)
    aside.replace_filename(fmt::format("unreadable-archive-{}", count));
  if (worth_keeping_ && fs::exists(folder_)) rename_durably(folder_, aside);
  fs::remove_all(folder_);
  worth_keeping_ = false;
  damage_.clear();
}

// Returns whether there is more to do at once.
bool Archiver::copy_page() {
  const auto span = archive_->span();
  const auto range = protocol::batches_between(span.through, span.through + page_batches_);
  auto reply = client_.transact({.read = range});
  const auto head = head_of(reply);
  if (span.through > head.point.batches ||
      (span.through == head.point.batches && span.hash != 0 && span.hash != head.point.hash)) {
    throw Malformed("it holds batches that etcd has lost");
  }
  if (span.through < head.erased) {
    archive_->update(head.erased, {});
    return true;
  }
  if (span.through < head.point.batches && !starts_at(range.begin, reply.values)) set_filled(false);
  const bool behind = complete(range, reply);
  set_filled(!behind);
  explain(behind ? "copying the log from another coordinator" : "");

  Batches batches;
  std::uint64_t largest = 1;
  for (const auto& value : reply.values) {
    batches.push_back(protocol::open_batch(value));
    largest = std::max<std::uint64_t>(largest, value->size());
  }
  archive_->update(head.erased, batches);
  if (!batches.empty()) page_batches_ = std::clamp(kPageBytes / largest, kMinPageBatches, kMaxPageBatches);
  const auto through = archive_->span().through;
  const auto bytes = archive_->bytes();
  const std::lock_guard lock(mutex_);
  health_.bytes = bytes;
  through_ = through;
  if (!behind) kept_up_at_ = Clock::now();
  return behind || through < head.point.batches;
}

// The first coordinator that keeps up does this for all. Doing it twice would be harmless.
void Archiver::evict() {
  auto through = current_end().value_or(0);
  if (through <= evicted_) return;
  int copies = 1;
  bool first = true;
  for (MemberIndex peer = 0; peer < kCoordinators && first; ++peer) {
    if (peer == self_) continue;
    const auto reply = requests_.call_and_wait(peer, Service::kArchiveEnd, {}, kAskTimeout);
    if (!reply) continue;
    std::string_view in = *reply;
    through = std::min(through, take<std::uint64_t>(in));
    ++copies;
    first = self_ < peer;
  }
  evicted_at_ = Clock::now();
  if (!first || copies < 2 || through <= evicted_) return;
  client_.erase(protocol::batches_between(0, through));
  evicted_ = through;
}

void Archiver::set_filled(bool filled) {
  const std::lock_guard lock(mutex_);
  health_.filled = filled;
  worth_keeping_ |= filled;
}

void Archiver::explain(const std::string& detail) {
  const std::lock_guard lock(mutex_);
  if (detail == health_.detail) return;
  log_.info("{}", detail.empty() ? "the archive is up to date" : detail);
  health_.detail = detail;
}

}  // namespace gracetree::cluster
