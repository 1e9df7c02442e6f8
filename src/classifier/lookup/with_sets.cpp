#include "classifier/lookup/with_sets.hpp"

#include "classifier/forest/descent.hpp"

namespace gracetree::classifier {

// Sequentially consistent, all through: the sets are read between two readings of the table's epoch and root,
// and a restore holds a table to the earlier sets before it changes them.
std::optional<sets::Moment> sets_for_view(const TableHeader& header, const std::byte* heap, Epoch epoch,
                                          const TableRoot* root) {
  const auto& store = *reinterpret_cast<const sets::SetStore*>(heap + header.sets.load());
  sets::Edge edge = store.root.load();
  const std::uint64_t rules = header.root.load().offset();
  if (header.earlier_sets_for.load() == rules) edge = {header.earlier_sets.load()};
  const bool is_same =
      header.load_phase().epoch() == epoch && header.root_in(const_cast<std::byte*>(heap)) == root;
  return is_same ? std::optional(sets::Moment(store, edge)) : std::nullopt;
}

bool matches_with_sets(const PackedDetails& terms, const WidePacket& packet, const sets::Moment& sets,
                       const SetSigns* known, std::uint32_t failing) {
  return terms.contains_but_for_sets(packet) && all_address_terms(terms, [&](const AddressTerm& term) {
           if (!term.names_set()) return true;
           if (const std::uint32_t bit = known != nullptr ? known->bit_of(SetSigns::term_of(term)) : 0)
             return (failing & bit) == 0;
           const sets::StoredSet* const set = sets.find(term.key());
           const Address address = term.address_in(packet);
           return (packet.is_ipv6() ? sets.contains(set, address) : sets.contains(set, address.ipv4())) !=
                  term.negated;
         });
}

template <std::size_t kWords>
void sign_keys(const SetSigns& signs, const sets::Moment& sets, std::span<Key<kWords>> keys) {
  for (Key<kWords>& key : keys) key.back() &= ~(std::uint64_t{SetSigns::kTaken} << kSignsShift);
  std::uint64_t members = 0;
  for (std::size_t place = 0; place < signs.terms.size() && signs.terms[place] != 0; ++place) {
    const SetSigns::Term term = signs.terms[place];
    if (place == 0 || (term ^ signs.terms[place - 1]) > 1) {
      const std::size_t side = term >> 1 & 1;
      std::array<std::conditional_t<kWords == kIpv4Words, std::uint32_t, Address>, kKeysAtOnce> addresses;
      for (std::size_t i = 0; i < keys.size(); ++i) {
        if constexpr (kWords == kIpv4Words) {
          addresses[i] = static_cast<std::uint32_t>(keys[i][0] >> 32 * side);
        } else {
          addresses[i] = {keys[i][2 * side], keys[i][2 * side + 1]};
        }
      }
      const sets::StoredSet* const set = sets.find(term >> 2);
      members = keys.size() == 1 ? std::uint64_t{sets.contains(set, addresses[0])}
                                 : sets.contains(set, std::span(std::as_const(addresses)).first(keys.size()));
    }
    const std::uint64_t failing = (term & 1) != 0 ? members : ~members;
    for (std::size_t i = 0; i < keys.size(); ++i)
      keys[i].back() |= (failing >> i & 1) << (kSignsShift + SetSigns::kPlaces[place]);
  }
}

template void sign_keys(const SetSigns&, const sets::Moment&, std::span<Key<kIpv4Words>>);
template void sign_keys(const SetSigns&, const sets::Moment&, std::span<Key<kIpv6Words>>);

}  // namespace gracetree::classifier
