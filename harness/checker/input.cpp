#include "input.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>
#include <system_error>

namespace checker {
namespace {

constexpr std::size_t kHeaderBytes = 4096;
constexpr int kStreamBits = 20;
constexpr std::uint64_t kMostStreams = std::uint64_t{1} << kStreamBits;

static_assert(sizeof(Record) == 16 && sizeof(Event) == 24 && sizeof(Source) == 256);

bool is_ring_size(std::uint64_t slots) { return std::has_single_bit(slots) && slots <= 1U << 30; }

}  // namespace

Input::Input(const std::string& path) : file_(open(path.c_str(), O_RDWR | O_CLOEXEC)) {
  struct stat status {};
  if (file_ < 0 || fstat(file_, &status) != 0) throw std::system_error(errno, std::generic_category(), path);
  bytes_ = status.st_size;
  if (bytes_ < kHeaderBytes) throw std::runtime_error(path + ": too short for a check stream");
  void* const base = mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file_, 0);
  if (base == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  header_ = static_cast<Header*>(base);
  const Header& header = *header_;
  if (std::memcmp(&header.magic, "!GTCHK01", sizeof header.magic) != 0) {
    throw std::runtime_error(path + ": not a check stream of version 1");
  }
  const std::uint64_t stream_bytes =
      sizeof(Source) + header.record_slots * sizeof(Record) + header.event_slots * sizeof(Event);
  if (header.rules > kSectionEnds || header.streams > kMostStreams || !is_ring_size(header.record_slots) ||
      !is_ring_size(header.event_slots) || !is_ring_size(header.log_slots) ||
      bytes_ != kHeaderBytes + header.log_slots * sizeof(*log_) + header.streams * stream_bytes) {
    throw std::runtime_error(path + ": the header does not match the file");
  }
  auto* const log = reinterpret_cast<std::atomic<std::uint64_t>*>(static_cast<char*>(base) + kHeaderBytes);
  log_ = log;
  sources_ = reinterpret_cast<Source*>(log + header.log_slots);
  records_ = reinterpret_cast<const Record*>(sources_ + header.streams);
  events_ = reinterpret_cast<const Event*>(records_ + header.streams * header.record_slots);

  // Producers that wait for room test this lock, to learn whether the checker is still there.
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file_, F_OFD_SETLK, &lock) != 0) throw std::runtime_error(path + ": another checker has it");
  header_->checker_ready.store(1);
}

Input::~Input() {
  munmap(header_, bytes_);
  close(file_);
}

StreamId Input::streams_used() const {
  return static_cast<StreamId>(std::min(header_->attach_cursor.load(), header_->streams));
}

StreamId Input::author(Time time) const {
  const std::uint64_t slot = log_[(time - 1) & (header_->log_slots - 1)].load();
  const auto stream = static_cast<StreamId>(slot % kMostStreams);
  if (slot >> kStreamBits != time || stream >= streams())
    throw std::runtime_error("the event log is corrupt");
  return stream;
}

Event Input::take_event(StreamId stream) {
  auto& consumed = sources_[stream].events_consumed;
  const std::uint64_t next = consumed.load(std::memory_order_relaxed);
  const Event event = events_[stream * header_->event_slots + (next & (header_->event_slots - 1))];
  consumed.store(next + 1, std::memory_order_release);
  return event;
}

}  // namespace checker
