#include "cluster/store/etcd/ancestry.hpp"

#include <algorithm>
#include <boost/crc.hpp>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster::etcd {
namespace {

constexpr std::size_t kMostAncestors = 100;
/// A restart whose coordinator stays away is listed by the next few proposals.
constexpr std::size_t kMostDisplaced = 16;

/// A disk that has agreed to a restart is on that restart's side, even before it has joined.
const Ancestry& side_of(const PeerState& disk) { return disk.outdated ? disk.agreed : disk.ancestry; }

/// `side` may end in a restart that was only proposed, and so have forked from both.
bool is_nearer(const Ancestry& side, const Ancestry& near, const Ancestry& far) {
  const auto is_only_near = [&](const Ancestor& each) { return lists(near, each) && !lists(far, each); };
  return have_forked(side, far) && (!have_forked(side, near) || std::ranges::any_of(side, is_only_near));
}

bool outvotes(const PeerState& winner, const PeerState& loser, const std::vector<PeerState>& disks) {
  const auto sides_with_winner = [&](const PeerState& disk) {
    return &disk == &winner || (&disk != &loser && is_nearer(side_of(disk), winner.ancestry, loser.ancestry));
  };
  return have_forked(winner.ancestry, loser.ancestry) &&
         (winner.ancestry.back().name != 0 || loser.ancestry.back().name == 0) &&
         2 * std::ranges::count_if(disks, sides_with_winner) > std::ssize(disks) &&
         loser.ancestry.back().wall_ms <= winner.ancestry.back().wall_ms;
}

/// Adds, in order, the generations after `known` that the disk has agreed to.
void add_later(Ancestry& later, const auto& disk, Generation known) {
  for (const Ancestry* part : {&disk.displaced, &disk.agreed}) {
    for (const Ancestor& each : *part) {
      if (each.generation > known && !lists(later, each))
        later.insert(std::ranges::upper_bound(later, each.generation, {}, &Ancestor::generation), each);
    }
  }
}

// Among equal logs the earliest release of etcd starts, since it raises the cluster's version least.
auto rank_of(const PeerState& disk) { return std::pair(disk.end, -disk.release); }

std::uint32_t checksum_of(std::string_view bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace

// Generations without a name can only be compared by their numbers.
bool lists(const Ancestry& ancestry, const Ancestor& sought) {
  return std::ranges::any_of(ancestry, [&](const Ancestor& each) {
    return each.name == sought.name && each.generation >= sought.generation;
  });
}

Ancestry ancestry_at(Ancestry listed, LogEnd end) {
  const Generation reached = generation_of(end);
  if (reached == Generation{}) return {};
  std::erase_if(listed, [&](const Ancestor& each) { return each.generation > reached; });
  if (!listed.empty() && listed.back().generation == reached) return listed;
  return extended(std::move(listed), {.generation = reached, .base = {.term = first_term(reached)}});
}

Ancestry extended(Ancestry ancestry, const Ancestor& next) {
  if (ancestry.size() >= kMostAncestors) ancestry.erase(ancestry.begin());
  ancestry.push_back(next);
  return ancestry;
}

bool have_forked(const Ancestry& one, const Ancestry& other) {
  return !one.empty() && !other.empty() && !lists(one, other.back()) && !lists(other, one.back());
}

bool supersedes(const Ancestry& ancestry, const DiskSummary& disk) {
  const auto next = std::ranges::upper_bound(ancestry, generation_of(disk.end), {}, &Ancestor::generation);
  return !have_forked(ancestry, disk.ancestry) && (next == ancestry.end() || disk.end <= next->base);
}

// Disks that agreed to a first start which came to nothing go on to a later generation.
bool ignores(const Ancestry& ancestry, const DiskSummary& disk) {
  if (ancestry.empty() || disk.ancestry.empty() || lists(disk.ancestry, ancestry.front())) return false;
  return ancestry.front().base == LogEnd{} && ancestry.front().generation <= generation_of(disk.end);
}

std::optional<std::size_t> choose_disk(const std::vector<PeerState>& disks) {
  std::vector<std::size_t> candidates;
  for (std::size_t each = 0; each < disks.size(); ++each) {
    if (std::ranges::any_of(disks, [&](const auto& other) { return outvotes(other, disks[each], disks); }))
      continue;
    for (const std::size_t earlier : candidates) {
      if (have_forked(disks[earlier].ancestry, disks[each].ancestry)) return std::nullopt;
    }
    candidates.push_back(each);
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](std::size_t each) { return rank_of(disks[each]); });
}

Ancestry passed_over(const std::vector<PeerState>& disks, std::size_t chosen) {
  Ancestry later;
  for (const PeerState& disk : disks) add_later(later, disk, last_generation(disks[chosen].ancestry));
  for (Ancestor& each : later) each.base = disks[chosen].end;  // The log has nothing of them.
  return later;
}

Ancestry displaced_by(const Ancestry& proposal, const DiskSummary& disk) {
  Ancestry later;
  add_later(later, disk, generation_of(disk.end));
  std::erase_if(later, [&](const Ancestor& each) { return lists(proposal, each); });
  if (later.size() > kMostDisplaced) later.erase(later.begin(), later.end() - kMostDisplaced);
  return later;
}

std::string encode_ancestry(const Ancestry& ancestry) {
  std::string out = pack(static_cast<std::uint8_t>(ancestry.size()));
  for (const Ancestor& each : ancestry)
    put(out, each.generation, each.name, each.base.term, each.base.index, each.wall_ms);
  put(out, checksum_of(out));
  return out;
}

Ancestry take_ancestry(std::string_view& in) {
  const std::string_view whole = in;
  const auto word = [&] { return take<std::uint64_t>(in); };
  Ancestry ancestry(take<std::uint8_t>(in));
  for (Ancestor& each : ancestry)
    each = {take<Generation>(in), word(), {word(), word()}, take<std::int64_t>(in)};
  const std::uint32_t expected = checksum_of(whole.substr(0, whole.size() - in.size()));
  if (take<std::uint32_t>(in) != expected) throw Malformed("the list of etcd's generations is damaged");
  return ancestry;
}

}  // namespace gracetree::cluster::etcd
