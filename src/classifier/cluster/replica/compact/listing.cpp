// Reads a compact table from outside its agent, to save the rules of a cluster that has lost its log.
#include <map>

#include "classifier/cluster/replica/compact/compact_store.hpp"

namespace gracetree::classifier::compact {
namespace {

// What the steps leave under each key that they touch.
using Outcomes = std::map<RuleKey, std::optional<NewRule>>;

Outcomes outcomes_of(std::span<const std::byte> steps) {
  Outcomes outcomes;
  for_each_step(steps, [&](const StoredStep& step) {
    if (step.erased.number != 0) outcomes[step.erased].reset();
    if (step.put.key.number != 0)
      outcomes[step.put.key] =
          NewRule{step.put, step.bytes, copy_details(step.put.key.match, step.details())};
  });
  return outcomes;
}

void append(RuleClient::Listing& listing, const std::optional<NewRule>& rule) {
  if (!rule) return;
  listing.rules.push_back(rule->rule);
  if (!rule->details && listing.details.empty()) return;
  listing.details.resize(listing.rules.size());
  listing.details.back() = rule->details;
}

// Nothing if the table changed meanwhile. The caller is in a read section.
std::optional<RuleClient::Listing> try_listing(const Domain& domain, Header& header) {
  const Ref block = header.live_block();
  Root* const root = domain.get<Root>(block);
  if (root == nullptr) return RuleClient::Listing{};
  const std::uint64_t state = root->state;
  const auto is_unchanged = [&] {
    std::atomic_thread_fence(std::memory_order_acquire);  // pairs with the fence in Store::apply()
    return root->state == state;
  };
  const std::span<std::byte> stored =
      Root::has_steps_left(state) ? Root::steps(domain, block) : std::span<std::byte>();
  if (!is_unchanged()) return std::nullopt;
  const std::vector<std::byte> steps(stored.begin(), stored.end());
  if (!is_unchanged()) return std::nullopt;

  const Outcomes outcomes = outcomes_of(steps);
  auto outcome = outcomes.begin();
  RuleClient::Listing listing{root->totals().revision};
  listing.rules.reserve(root->totals().rules);
  for (const Slot* link = &root->first_leaf; const Leaf* leaf = domain.get<const Leaf>(link->load());
       link = &leaf->next) {
    ++header.listing_beats;
    const Leaf copy{.numbers = leaf->numbers, .bodies = leaf->bodies};  // A sort needs keys that stand still.
    if (!is_unchanged()) return std::nullopt;
    for (const unsigned entry : copy.in_order()) {
      for (; outcome != outcomes.end() && outcome->first <= copy.key(entry); ++outcome)
        append(listing, outcome->second);
      if (!outcomes.contains(copy.key(entry))) append(listing, leaf->copy(entry, domain));
    }
  }
  for (; outcome != outcomes.end(); ++outcome) append(listing, outcome->second);
  return is_unchanged() ? std::optional(std::move(listing)) : std::nullopt;
}

}  // namespace

RuleClient::Listing list_rules(const Domain& domain, Header& header, std::chrono::milliseconds timeout) {
  Processor processor(domain, "rules-list", Admission::exempt);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  do {
    ++header.listing_beats;
    const Guard section(processor);
    if (auto listing = try_listing(domain, header)) return std::move(*listing);
  } while (std::chrono::steady_clock::now() < deadline);
  throw cluster::Error("the table changes faster than it can be listed");
}

}  // namespace gracetree::classifier::compact
