#include "cluster/store/lone/segment_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster::lone {
namespace {

/// Segments double in size, so that a new cluster starts at once and a small one takes little room.
constexpr std::uint64_t kFirstBlocks = 64;
constexpr std::uint64_t kFullBlocks = SegmentFolder::kFullFileBytes / (2 * kBlockSectors * kSectorBytes);
constexpr const char* kDraft = "segment.new";

}  // namespace

std::string SegmentFolder::Range::text() const { return fmt::format("segments-{:010}-{:010}", first, last); }

std::optional<SegmentFolder::Range> SegmentFolder::Range::parse(const std::string& text) {
  Range range;
  char dash = 0;
  std::istringstream(text.substr(text.find('-') + 1)) >> range.first >> dash >> range.last;
  return range.first != 0 && range.text() == text ? std::optional(range) : std::nullopt;
}

void SegmentFolder::create(const fs::path& path) {
  make_directory(path);
  File(path / Range{1, 0}.text(), O_WRONLY | O_CREAT).sync();
  SegmentFolder(path).add();
}

SegmentFolder::SegmentFolder(fs::path path) : path_(std::move(path)) {
  const auto names = list_directory(path_);
  const auto mixed = [this] { return Malformed(path_.string() + " has files of two copies of the log"); };
  for (const auto& name : names) {
    const auto range = Range::parse(name);
    if (range && listed_.first != 0) throw mixed();
    if (range) listed_ = *range;
  }
  if (listed_.first == 0) throw Malformed(path_.string() + "/segments-* is missing");
  for (const auto& name : names) {
    const auto segment = SegmentName::parse(name);
    if (name == kDraft || (segment && segment->number < listed_.first)) {
      leftovers_.push_back(name);
    } else if (segment) {
      if (!segments_.empty() && segments_.back().number == segment->number) throw mixed();
      segments_.push_back(*segment);
    }
  }
}

std::uint64_t SegmentFolder::last_missing() const {
  std::uint64_t expected = std::max(listed_.last, segments_.empty() ? 0 : segments_.back().number);
  for (auto each = segments_.rbegin(); each != segments_.rend() && each->number == expected; ++each)
    --expected;
  return expected < listed_.first ? 0 : expected;
}

std::uint64_t SegmentFolder::bytes() const {
  std::uint64_t blocks = 0;
  for (const SegmentName& segment : segments_) blocks += 2 * segment.blocks;
  return blocks * kBlockSectors * kSectorBytes;
}

void SegmentFolder::list(Range range) {
  rename_durably(path_ / listed_.text(), path_ / range.text());
  listed_ = range;
}

void SegmentFolder::tidy() {
  if (segments_.empty() || segments_.back().number < listed_.last)
    throw Malformed(fmt::format("segment {} has gone from {}", listed_.last, path_.string()));
  sync_directory(path_);
  for (const auto& name : std::exchange(leftovers_, {})) remove_file(path_ / name);
  if (segments_.back().number != listed_.last) list({listed_.first, segments_.back().number});
}

void SegmentFolder::add(const Segment::Pace& pace) {
  const auto blocks = segments_.empty() ? kFirstBlocks : std::min(2 * segments_.back().blocks, kFullBlocks);
  const SegmentName name{listed_.last + 1, blocks, random_id()};
  try {
    Segment::format(path_ / kDraft, name, pace);
  } catch (const Error&) {
    remove_file(path_ / kDraft);  // The disk may be full, and a checkpoint is what lets the log shrink.
    throw;
  }
  rename_durably(path_ / kDraft, path_ / name.text());
  list({listed_.first, name.number});
  segments_.push_back(name);
}

void SegmentFolder::drop_before(std::uint64_t number, std::size_t most_reused) {
  list({number, listed_.last});
  for (; segments_.front().number < number; segments_.pop_front()) {
    const SegmentName old = segments_.front();
    if (old.blocks != kFullBlocks || segments_.back().number - listed_.last == most_reused) {
      leftovers_.push_back(old.text());
      continue;
    }
    const SegmentName reused{segments_.back().number + 1, old.blocks, old.salt};
    rename_durably(path_ / old.text(), path_ / reused.text());
    segments_.push_back(reused);
  }
  tidy();
}

}  // namespace gracetree::cluster::lone
