#include "workload/cluster/member_board.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace gracetree::fleet {

void FreeTimes::add(std::uint64_t through, workload::Time time) {
  if (through <= latest()) return;
  Entry& entry = entries_[count_ % kEntries];
  entry.through = through;
  entry.time = time;
  ++count_;
}

std::uint64_t FreeTimes::latest() const {
  const std::uint64_t count = count_;
  return count == 0 ? 0 : entries_[(count - 1) % kEntries].through.load();
}

std::optional<workload::Time> FreeTimes::find(std::uint64_t position, std::uint64_t& cursor) const {
  // A reader that was lapped gets a later time than the true one, never an earlier.
  const std::uint64_t count = count_;
  if (count - cursor > kEntries / 2) cursor = count - kEntries / 2;
  for (; cursor < count; ++cursor) {
    const Entry& entry = entries_[cursor % kEntries];
    if (entry.through >= position) return entry.time;
  }
  return std::nullopt;
}

MemberBoard::MemberBoard() : file_(memfd_create("gracetree-member", MFD_CLOEXEC)) {
  path_ = fmt::format("/proc/{}/fd/{}", getpid(), file_);
  map();
}

MemberBoard::MemberBoard(std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDWR | O_CLOEXEC)) {
  map();
}

MemberBoard::~MemberBoard() {
  munmap(state_, sizeof(MemberState));
  close(file_);
}

void MemberBoard::map() {
  void* memory = file_ < 0 || ftruncate(file_, sizeof(MemberState)) != 0
                     ? MAP_FAILED
                     : mmap(nullptr, sizeof(MemberState), PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map " + path_);
  state_ = static_cast<MemberState*>(memory);
}

}  // namespace gracetree::fleet
