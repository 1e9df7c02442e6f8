#include "harness/runner/check_stream.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <utility>

#include "cluster/io/launch.hpp"

namespace gracetree::check {
namespace {

using layout::EventKind;

constexpr std::uint64_t kMagic = 0x3130'4B48'4354'4721;  // "!GTCHK01"
constexpr std::uint64_t kHeaderBytes = 4096;
constexpr int kStreamBits = 20;
constexpr std::uint64_t kEventSlots = 2048;
constexpr std::uint64_t kLogSlots = 1 << 18;
constexpr std::uint64_t kRecordsInAll = 1 << 22;

struct Offsets {
  explicit Offsets(const layout::Header& header)
      : streams(kHeaderBytes + header.log_slots * sizeof(std::uint64_t)),
        records(streams + header.streams * sizeof(layout::StreamHeader)),
        events(records + header.streams * header.record_slots * sizeof(layout::Record)),
        end(events + header.streams * header.event_slots * sizeof(layout::Event)) {}
  std::uint64_t streams, records, events, end;
};

[[noreturn]] void fail(const std::string& what, int error = errno) {
  throw std::system_error(error, std::generic_category(), what);
}

[[noreturn]] void abandon(std::string_view message) noexcept {
  [[maybe_unused]] const auto written = ::write(STDERR_FILENO, message.data(), message.size());
  _exit(1);
}

// The checker holds a lock on the file for as long as it lives.
bool checker_lives(int file) noexcept {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return fcntl(file, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

std::uint64_t raw(Tag tag) { return static_cast<std::uint64_t>(tag); }

}  // namespace

template <class Ready>
void Channel::wait_until(Ready ready) const noexcept {
  constexpr long kLongestNap = 16'000'000;
  if (ready()) return;
  const int saved_errno = errno;
  for (timespec nap{0, 250'000}; !ready(); nap.tv_nsec = std::min(nap.tv_nsec * 2, kLongestNap)) {
    if (nap.tv_nsec == kLongestNap && !checker_lives(file_.descriptor()))
      abandon("gracetree: the checker has gone\n");
    nanosleep(&nap, nullptr);
  }
  errno = saved_errno;
}

Channel::Channel(const std::string& path) : file_(path) {}

Tag Channel::new_tag() const noexcept {
  return Tag{header().last_tag.fetch_add(1, std::memory_order_relaxed) + 1};
}

Stream Channel::attach(std::uint64_t label) const noexcept {
  layout::Header& shared = header();
  const Offsets offsets(shared);
  auto* const headers = file_.at<layout::StreamHeader>(offsets.streams);
  Stream stream;
  wait_until([&] {
    for (std::uint64_t tries = 0; tries < shared.streams; ++tries) {
      stream.index_ = shared.attach_cursor.fetch_add(1) % shared.streams;
      std::uint64_t nobody = 0;
      if (headers[stream.index_].owner.compare_exchange_strong(nobody, getpid())) return true;
    }
    return false;
  });
  stream.channel_ = this;
  stream.clock_ = &shared.clock;
  stream.header_ = &headers[stream.index_];
  stream.header_->label.store(label, std::memory_order_relaxed);
  stream.records_ = file_.at<layout::Record>(offsets.records) + stream.index_ * shared.record_slots;
  stream.events_ = file_.at<layout::Event>(offsets.events) + stream.index_ * shared.event_slots;
  stream.mask_ = shared.record_slots - 1;
  stream.written_ = stream.header_->records_written.load();
  stream.events_written_ = stream.header_->events_consumed.load();
  return stream;
}

// One compare-and-swap both publishes an event and gives it its place, and anyone moves the clock past a
// filled slot. So a producer that is paused or killed here leaves no gap for the checker to wait at.
void Channel::append(std::uint64_t stream) const noexcept {
  layout::Header& shared = header();
  auto* const log = file_.at<std::atomic<std::uint64_t>>(kHeaderBytes);
  for (bool placed = false; !placed;) {
    std::uint64_t position = shared.clock.load();
    wait_until([&] { return position < shared.log_consumed.load() + shared.log_slots; });
    auto& slot = log[position & (shared.log_slots - 1)];
    std::uint64_t seen = slot.load();
    if ((seen >> kStreamBits) <= position) {
      placed = slot.compare_exchange_strong(seen, ((position + 1) << kStreamBits) | stream);
    }
    shared.clock.compare_exchange_strong(position, position + 1);
  }
}

Stream::Stream(Stream&& other) noexcept { swap(other); }

Stream& Stream::operator=(Stream&& other) noexcept {
  Stream(std::move(other)).swap(*this);
  return *this;
}

Stream::~Stream() {
  if (channel_ != nullptr) log(EventKind::kDetach);
}

void Stream::swap(Stream& other) noexcept {
  std::swap(records_, other.records_);
  std::swap(header_, other.header_);
  std::swap(clock_, other.clock_);
  std::swap(mask_, other.mask_);
  std::swap(written_, other.written_);
  std::swap(limit_, other.limit_);
  std::swap(channel_, other.channel_);
  std::swap(events_, other.events_);
  std::swap(events_written_, other.events_written_);
  std::swap(index_, other.index_);
}

void Stream::wait_for_room(std::uint32_t reads) noexcept {
  if (reads + std::uint64_t{2} > mask_ + 1) abandon("gracetree: a section is longer than its stream\n");
  channel_->wait_until([&] { return has_room(reads); });
}

bool Stream::has_event_room(std::uint32_t events) const noexcept {
  const layout::Header& shared = channel_->header();
  return events_written_ + events <= header_->events_consumed.load() + shared.event_slots &&
         shared.clock.load() < shared.log_consumed.load() + shared.log_slots / 2;
}

void Stream::wait_for_event_room(std::uint32_t events) const noexcept {
  channel_->wait_until([&] { return has_event_room(events); });
}

void Stream::log(EventKind kind, std::uint64_t value, std::uint32_t rule, std::uint32_t answer) noexcept {
  const std::uint64_t slots = channel_->header().event_slots;
  channel_->wait_until([&] { return events_written_ < header_->events_consumed.load() + slots; });
  events_[events_written_++ & (slots - 1)] = {kind, rule, value, answer, 0};
  channel_->append(index_);
}

void Stream::replace_begins(std::uint32_t rule, Tag tag, std::uint32_t answer) noexcept {
  log(EventKind::kReplaceBegins, raw(tag), rule, answer);
}
void Stream::replace_done(Tag retired) noexcept { log(EventKind::kReplaceDone, raw(retired)); }
void Stream::replace_refused() noexcept { log(EventKind::kReplaceRefused); }
void Stream::freed(Tag tag) noexcept { log(EventKind::kFreed, raw(tag)); }
void Stream::pinned(Tag tag) noexcept { log(EventKind::kPinned, raw(tag)); }
void Stream::unpinned(Tag tag) noexcept { log(EventKind::kUnpinned, raw(tag)); }
void Stream::still_live(Tag tag) noexcept { log(EventKind::kStillLive, raw(tag)); }
void Stream::restore_begins() noexcept { log(EventKind::kRestoreBegins); }
void Stream::restored(std::uint32_t rule, Tag tag, std::uint32_t answer) noexcept {
  log(EventKind::kRestored, raw(tag), rule, answer);
}
void Stream::applying(std::uint64_t position) noexcept { log(EventKind::kApplying, position); }
void Stream::nothing_to_apply(std::uint64_t position) noexcept { log(EventKind::kNothingToApply, position); }
void Stream::freed_elsewhere(std::uint64_t position) noexcept { log(EventKind::kFreedElsewhere, position); }

Session::Session(const Options& options) {
  // Twice the streams asked for, so that a restarted process need not wait for its predecessor's.
  const std::uint64_t streams = 2 * (std::uint64_t{options.streams} + 32);
  if (streams > (1U << kStreamBits)) throw std::invalid_argument("too many threads for the checker");
  const std::uint64_t share = std::clamp<std::uint64_t>(kRecordsInAll / streams, 512, 1 << 15);
  const layout::Header header{
      .magic = kMagic,
      .rules = options.rules,
      .streams = streams,
      .record_slots = std::bit_ceil(std::max(share, 2 * (std::uint64_t{options.section_reads} + 2))),
      .event_slots = kEventSlots,
      .log_slots = kLogSlots,
      .frees_in_flight = options.frees_in_flight};
  try {
    file_.emplace("gracetree-check", Offsets(header).end);
    std::memcpy(file_->at<std::byte>(), &header, sizeof header);
    channel_ = std::make_unique<Channel>(path());
    start_checker(
        options.program.empty()
            ? std::filesystem::read_symlink("/proc/self/exe").replace_filename("gracetree-check").string()
            : options.program);
  } catch (...) {
    close();
    throw;
  }
  stream_ = channel_->attach();
}

void Session::start_checker(const std::string& program) {
  std::array<int, 2> pipe{};
  if (pipe2(pipe.data(), O_CLOEXEC) != 0) fail("cannot create a pipe for the checker");
  output_ = pipe[0];
  const std::unique_ptr<const int, void (*)(const int*)> closer(&pipe[1],
                                                                [](const int* fd) { ::close(*fd); });
  const pid_t child =
      cluster::Launch(program, {program, path()}, {.bound = false, .output = pipe[1]}).start();
  while (channel_->header().checker_ready.load() == 0) {
    if (waitpid(child, nullptr, WNOHANG) != 0) throw std::runtime_error(program + " failed to start");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  checker_ = child;
}

Session::~Session() { close(); }

void Session::close() noexcept {
  stream_.channel_ = nullptr;
  if (checker_ > 0) {
    kill(checker_, SIGKILL);
    waitpid(checker_, nullptr, 0);
  }
  if (output_ >= 0) ::close(output_);
}

void Session::process_dying(pid_t process) {
  const std::scoped_lock lock(mutex_);
  stream_.log(EventKind::kProcessDying, process);
}

void Session::process_dead(pid_t process) {
  const std::scoped_lock lock(mutex_);
  stream_.log(EventKind::kProcessDead, process);
}

Verdict Session::finish() {
  const std::scoped_lock lock(mutex_);
  if (checker_lives(channel_->file_.descriptor())) stream_.log(EventKind::kFinish);
  std::string text;
  std::array<char, 4096> buffer{};
  while (!text.ends_with('\n')) {
    const ssize_t got = TEMP_FAILURE_RETRY(::read(output_, buffer.data(), buffer.size()));
    if (got <= 0) throw std::runtime_error("the checker ended without a verdict");
    text.append(buffer.data(), got);
  }
  waitpid(std::exchange(checker_, -1), nullptr, 0);
  const auto json = nlohmann::json::parse(text);
  return {json.at("reads"),       json.at("sections"),     json.at("violations"), json.at("wrong_answers"),
          json.at("accepted"),    json.at("ran_once"),     json.at("lost"),       json.at("repeated"),
          json.at("interrupted"), json.at("table_digest"), json.at("findings")};
}

}  // namespace gracetree::check
