#include "classifier/cluster/sets/set_uses.hpp"

#include "classifier/cluster/replica/replica.hpp"
#include "classifier/sets/moment.hpp"

namespace gracetree::classifier {

Rejection judge_terms(const Domain& domain, const AddressTerms& terms, const cluster::Record& record) {
  if (!terms.any) return Rejection::kNone;
  if (record.feature_level < cluster::FeatureLevel::k0_8) return Rejection::kMalformed;
  sets::SetStore* const store = sets::SetStore::find(domain);
  const sets::Moment now(store);
  const auto exists = [&](const std::string& name) {
    const sets::StoredSet* const set = now.named(name);
    return set != nullptr && set->closed_at == 0;
  };
  const auto missing = std::ranges::find_if_not(terms.sets, exists);
  if (missing == terms.sets.end()) return Rejection::kNone;
  if (store != nullptr && record.staged != nullptr) {
    store->missed_at = 0;
    for (std::size_t i = 0; i < kMaxSetNameBytes; ++i)
      store->missed_name[i] = i < missing->size() ? (*missing)[i] : '\0';
    store->missed_at = static_cast<std::uint64_t>(record.position);
  }
  return Rejection::kNoSet;
}

std::string set_missed_at(const Domain& domain, cluster::Position position) {
  const sets::SetStore* const store = sets::SetStore::find(domain);
  const auto is_noted = [&] {
    return store != nullptr && cluster::Position{store->missed_at.load()} == position;
  };
  if (!is_noted()) return {};
  const std::string name(store->missed_name.begin(), store->missed_name.end());
  return is_noted() ? name.substr(0, name.find('\0')) : std::string();
}

void TableReplica::prepare_for_terms(const AddressTerms& terms) {
  if (!terms.any || shared_.has_named_sets) return;
  if (for_lookups_) {
    // Every other table is opened through `main`.
    TableHeader& main = TableAccess::header(TableAccess::create(commons_.domain));
    main.identity += (TableHeader::kFormatWithAddressTerms - main.format()) << 56;
  }
  if (terms.sets.empty()) return;
  if (other_side_ != nullptr) other_side_->show_sets();
  show_sets();
}

void TableReplica::show_sets() {
  if (for_lookups_) {
    TableHeader& header = TableAccess::header(*for_lookups_);
    header.sets = commons_.domain.root(sets::SetStore::kName).load().offset();
    part_from_set_changes(header);
  }
  shared_.has_named_sets = true;
}

std::optional<cluster::Verdict> TableReplica::admit_address_terms(const cluster::Record& record,
                                                                  std::span<const RuleEdit> edits) {
  for (std::uint32_t index = 0; index < edits.size(); ++index) {
    if (!has_address_terms(edits[index].details.get())) [[likely]]
      continue;
    AddressTerms terms;
    terms.add(edits[index].details.get());
    if (const Rejection why = judge_terms(commons_.domain, terms, record); why != Rejection::kNone)
      return rejected(why, store_->totals_in_batch().revision, why == Rejection::kNoSet ? index : 0);
    prepare_for_terms(terms);
  }
  return std::nullopt;
}

std::uint32_t TableReplica::first_rule_with_set(std::string_view name) {
  std::uint32_t first = 0;
  if (!shared_.has_named_sets) return first;
  const auto is_other = [name](const AddressTerm& term) { return term.name() != name; };
  store_->read_in_order([&](const ImageRule& rule) {
    if (first == 0 && rule.line.details && !all_address_terms(*rule.line.details, is_other))
      first = rule.line.key.number;
  });
  return first;
}

}  // namespace gracetree::classifier
