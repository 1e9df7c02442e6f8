#include "cluster/protocol/log/file_ledger.hpp"

#include <algorithm>

namespace gracetree::protocol {
namespace {

constexpr std::size_t kRememberedEnds = 64;
constexpr std::size_t kMaxCheckpoints = 8;
/// A file takes at least a block of the disk.
constexpr std::uint64_t kFileOverheadBytes = 4096;

}  // namespace

const LoadEnd* FileLedger::end_of(LoadId load) const {
  const auto found =
      std::find_if(ends_.begin(), ends_.end(), [&](const LoadEnd& each) { return each.load == load; });
  return found == ends_.end() ? nullptr : &*found;
}

std::vector<FileId> FileLedger::pins() const {
  std::vector<FileId> files;
  if (staged_) files.push_back(staged_->file);
  for (const auto& [position, file] : switches_) files.push_back(file);
  if (!checkpoints_.empty()) files.push_back(checkpoints_.back().file);
  return files;
}

// Only a rollback can pass the share, and its file has the room of an image.
std::uint64_t FileLedger::counted_as_log(Position passed, std::uint64_t log_limit) const {
  const auto first = loaded_before_.upper_bound(passed);
  if (first == loaded_before_.end()) return 0;
  return std::min(loaded_before_.rbegin()->second - first->second, log_limit / 2);
}

bool FileLedger::has_room_for_load(Position passed, std::uint64_t log, std::uint64_t log_limit) const {
  const auto first = loaded_before_.upper_bound(passed);
  if (first == loaded_before_.end()) return true;
  const std::uint64_t awaited = loaded_ - first->second;
  return awaited <= log_limit / 2 && log + awaited <= log_limit;
}

void FileLedger::after_decode() {
  for (const auto& [position, file] : switches_) count(position, file);
}

void FileLedger::count(Position position, const FileId& file) {
  loaded_before_[position] = loaded_;
  loaded_ += file.bytes + kFileOverheadBytes;
}

void FileLedger::end_load(LoadEnd end) {
  staged_.reset();
  ++loads_ended_;
  ends_.push_back(std::move(end));
  if (ends_.size() > kRememberedEnds) ends_.pop_front();
}

void FileLedger::switch_to(const Stage& stage, Position position) {
  switches_[position] = stage.file;
  count(position, stage.file);
  end_load({.load = stage.load, .switched_at = position});
}

void FileLedger::abort(std::string cause) {
  if (staged_) end_load({.load = staged_->load, .cause = std::move(cause)});
}

void FileLedger::publish(const CheckpointFile& checkpoint) {
  // The oldest stay, since they are the first that every member will have passed.
  if (checkpoints_.size() >= kMaxCheckpoints) checkpoints_.pop_back();
  checkpoints_.push_back(checkpoint);
}

void FileLedger::trim(const LogPoint& through) {
  switches_.erase(switches_.begin(), switches_.upper_bound(through.position));
  loaded_before_.erase(loaded_before_.begin(), loaded_before_.upper_bound(through.position));
  std::erase_if(checkpoints_,
                [&](const CheckpointFile& each) { return each.point.batches < through.batches; });
}

}  // namespace gracetree::protocol
