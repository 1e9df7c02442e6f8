#include "cluster/protocol/log/file_ledger.hpp"

#include <algorithm>

namespace gracetree::protocol {
namespace {

constexpr std::size_t kRememberedEnds = 64;
constexpr std::size_t kMaxCheckpoints = 8;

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

void FileLedger::end_load(LoadEnd end) {
  staged_.reset();
  ++loads_ended_;
  ends_.push_back(std::move(end));
  if (ends_.size() > kRememberedEnds) ends_.pop_front();
}

void FileLedger::switch_to(const Stage& stage, Position position) {
  switches_[position] = stage.file;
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
  std::erase_if(checkpoints_,
                [&](const CheckpointFile& each) { return each.point.batches < through.batches; });
}

}  // namespace gracetree::protocol
