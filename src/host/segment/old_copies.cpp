// Telling whether a segment of an earlier version is a copy, by the signs that its release left.
//
// It has no sentinels, so use shows only in places that are held. The kernel may leave a dead thread's
// unmarked.
#include <unistd.h>

#include <algorithm>
#include <set>

#include "host/recovery/roster.hpp"
#include "host/recovery/turnstile.hpp"
#include "host/segment/tripwire.hpp"
#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

struct SideFile {
  std::array<char, 24> magic = {"gracetree witness 1\n"};
  FileStamp stamp{};
  std::uint64_t uses = 0;
};

fs::path side_path(const fs::path& segment) {
  return segment.parent_path() / std::string(".").append(segment.filename().string()).append(".witness");
}

// Any user can make a file of that name.
std::optional<SideFile> read_side_file(const fs::path& segment) {
  SegmentFile file;
  file.reset(open(side_path(segment).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  SideFile found;
  struct stat own {};
  struct stat side {};
  if (pread(file.get(), &found, sizeof found, 0) != sizeof found || found.magic != SideFile{}.magic ||
      fstat(file.get(), &side) != 0 || lstat(segment.c_str(), &own) != 0 || side.st_uid != own.st_uid)
    return std::nullopt;
  return found;
}

bool is_held(Presence& presence) {
  const int word = lock_word(presence).load();
  return word != 0 && (word & FUTEX_OWNER_DIED) == 0;
}

// Whether some process holds a place, and no thread of it is known to have died.
bool has_unrecorded_end(const Segment& segment) {
  std::set<std::pair<std::uint64_t, pid_t>> holding;
  std::set<std::pair<std::uint64_t, pid_t>> ended;
  for (std::size_t place = 0; place < segment.presences.size(); ++place) {
    Presence& presence = segment.presences[place];
    const Life::Phase phase = Life{presence.life.load()}.phase();
    const bool is_service = place >= segment.shape().processors;
    const bool marked = (lock_word(presence).load() & FUTEX_OWNER_DIED) != 0;
    const Identity who = segment.actors[place].identity.load();
    if (phase == Life::Phase::present && is_held(presence)) {
      holding.emplace(who.id_space, who.process);
    } else if (phase != Life::Phase::vacant || (is_service && marked)) {  // which dies only with its process
      ended.emplace(who.id_space, who.process);
    }
  }
  return !std::ranges::includes(ended, holding);
}

}  // namespace

void remove_old_side_file(const fs::path& segment) {
  if (read_side_file(segment)) unlink(side_path(segment).c_str());
}

// Comes before the file is lengthened over its tripwire, and leaves the verdict in the stamp.
void Segment::notice_version_3_restore(const fs::path& path) const {
  HoldingsHeader& own = *holdings.header;
  const std::size_t length = offset_of(holdings.owners.data() + holdings.owners.size());
  const std::uint64_t laid = own.id.words[1] | 1;
  const Tripwire tripwire(file_, round_up(length, kSpanBytes));
  const bool was_laid = own.tripwire.load() == laid && tripwire.is_possible(path);
  const bool emptied = own.stamp != stamp() || own.tripwire.load() == (laid ^ 2) ||
                       (was_laid && tripwire.is_missing(path, own.tripwire_tests++));
  const std::optional<SideFile> side = read_side_file(path);
  const bool went_back = side && side->stamp == stamp() && side->uses > old.header->old_uses.load();
  // That release made one page a hole again.
  if (went_back && !emptied && uncommitted_bytes({base_, offset_of(heap.data())}) > kPageBytes)
    refuse_copy(path, Doubt::partly_overwritten);
  if (went_back || emptied) own.stamp = {};
  own.tripwire.store(0);
  if (went_back) remove_old_side_file(path);
}

// Refuses the segment, or says whether it needs a new identity. Versions 1 and 2 have none.
bool Segment::judge_old_segment(const fs::path& path, std::optional<Origin> vouched) const {
  const bool has_identity = shape().version == 3;
  const bool overtaken = has_identity && old.uses_at_end->load() > old.header->old_uses.load();
  const bool is_copy = overtaken || (has_identity && holdings.header->stamp != stamp());
  if (is_copy && vouched == Origin::original) throw Error(path.string() + " is certainly a copy");
  if (is_copy && !vouched) refuse_copy(path, Doubt::copy);
  if (!vouched && has_unrecorded_end(*this)) refuse_copy(path, Doubt::unrecorded_end);
  // For a copy that this upgrade overtakes.
  if (has_identity) raise(*old.uses_at_end, old.header->old_uses.fetch_add(1) + 1);
  return !has_identity || vouched == Origin::copy;
}

}  // namespace gracetree::host
