// An answer has one tally that names the host and its side, under a hash that no counter has. The others are
// as in counters/tallies.hpp, with the side in the lowest bit of the key.
#include "classifier/cluster/replica/side_counts.hpp"

#include <fmt/format.h>

#include "classifier/cluster/records/selector.hpp"
#include "classifier/counters/tallies.hpp"
#include "classifier/index/rebuild.hpp"
#include "classifier/table/heap_full.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Tally;
using Key = decltype(Tally::key);

constexpr std::string_view kProcessorName = "side-counts";

Key key_of_host(std::string_view host) { return {0, hash_of_host(host)}; }

const Tally* find(std::span<const Tally> tallies, const Key& key) {
  const auto found = std::ranges::lower_bound(tallies, key, {}, &Tally::key);
  return found != tallies.end() && found->key == key ? &*found : nullptr;
}

// It is marked as moved so that Options::on_free does not take the block for a rule.
Change retirement(const Domain& domain) {
  return {.disposal = local_retirement(domain).disposal, .moved = true};
}

void require(Status status) {
  if (status != Status::ok)
    throw_refusal(status, fmt::format("cannot note the counts of a rollout: {}", to_string(status)));
}

}  // namespace

void StoredSideCounts::start(const Domain& domain, TableId table, Side side) {
  const auto wanted = static_cast<std::uint8_t>(1 + static_cast<unsigned>(side));
  if (side_plus_1 == wanted) return;
  drop(domain);
  if (std::vector<Tally> counts = local_tallies(domain, table); !counts.empty()) {
    counts.insert(counts.begin(), {.amounts = {counts.size()}});
    const std::size_t bytes = counts.size() * sizeof(Tally);
    Processor processor(domain, kProcessorName, Admission::exempt);
    Draft draft = bytes > kMaxBlockBytes ? processor.allocate_extent(bytes) : processor.allocate(bytes);
    require(draft.status());
    std::memcpy(draft.data(), counts.data(), bytes);
    require(processor.replace(at_start, std::move(draft)));
  }
  side_plus_1 = wanted;
}

void StoredSideCounts::drop(const Domain& domain) {
  side_plus_1 = 0;
  if (const Ref block = at_start.load())
    require(Processor(domain, kProcessorName, Admission::exempt).erase(at_start, block, retirement(domain)));
}

std::vector<Tally> StoredSideCounts::tallies(const Domain& domain, TableId table,
                                             std::string_view host) const {
  const unsigned seen = side_plus_1;
  if (seen == 0) return {};
  const unsigned side = seen - 1;
  std::vector<Tally> tallies = local_tallies(domain, table);
  Processor processor(domain, kProcessorName, Admission::exempt);
  const Guard section(processor);
  const Tally* const first = domain.get<const Tally>(at_start.load());
  const auto before = first != nullptr ? std::span(first + 1, first->amounts[0]) : std::span<const Tally>();
  for (Tally& tally : tallies) {
    if (const Tally* const old = find(before, tally.key))
      tally.amounts = {tally.amounts[0] - old->amounts[0], tally.amounts[1] - old->amounts[1]};
    tally.key[1] = 2 * tally.key[1] + side;
  }
  tallies.insert(tallies.begin(), {key_of_host(host), {1 - side, side}});
  return side_plus_1 == seen ? tallies : std::vector<Tally>();
}

std::optional<Side> side_of_host(std::span<const Tally> sums, std::string_view host) {
  const Tally* const own = find(sums, key_of_host(host));
  if (own == nullptr) return std::nullopt;
  return own->amounts[1] != 0 ? Side::kStaged : Side::kStable;
}

std::vector<Tally> tallies_of_side(std::span<const Tally> sums, Side side) {
  std::vector<Tally> tallies;
  for (const auto& [key, amounts] : sums) {
    if (key[0] != 0 && static_cast<Side>(key[1] % 2) == side)
      tallies.push_back({{key[0], key[1] / 2}, amounts});
  }
  return tallies;
}

}  // namespace gracetree::classifier
