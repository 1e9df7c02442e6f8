// The calls of sets.hpp that only read a member's domain.
#include "classifier/sets/moment.hpp"
#include "classifier/sets/room.hpp"
#include "classifier/text/fields.hpp"
#include "gracetree/processor.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::classifier {
namespace {

template <typename Work>
auto with_sets(const Domain& domain, Work work) {
  const host::CancellationHeld held;
  Processor processor(domain, "set-reader", Admission::exempt);
  const Guard section(processor);
  return work(sets::Moment(sets::SetStore::find(domain)));
}

template <typename Key>
void answer(const void* store, std::uint64_t key, std::span<const Key> addresses, std::span<bool> answers) {
  const sets::Moment now(static_cast<const sets::SetStore*>(store));
  const sets::StoredSet* const set = now.find(key);
  for (std::size_t first = 0; first < addresses.size(); first += sets::kAddressesAtOnce) {
    const std::size_t count = std::min(sets::kAddressesAtOnce, addresses.size() - first);
    const std::uint64_t members = now.contains(set, addresses.subspan(first, count));
    std::size_t i = 0;
    // The product gives each of eight bits a byte of its own, and the sum moves it to that byte's top.
    for (constexpr std::uint64_t kEachByte = 0x0101'0101'0101'0101; i + 8 <= count; i += 8) {
      const std::uint64_t spread = (members >> i & 0xFF) * kEachByte & 0x8040'2010'0804'0201;
      const std::uint64_t eight = htole64((spread + 0x7F * kEachByte) >> 7 & kEachByte);
      std::memcpy(&answers[first + i], &eight, sizeof eight);
    }
    for (; i < count; ++i) answers[first + i] = (members >> i & 1) != 0;
  }
}

}  // namespace

SetInfo sets::info_of(const StoredSet& set) {
  return {std::string(set.name()),
          set.id,
          set.revision,
          set.prefixes[0],
          set.prefixes[1],
          room_of_set(set.bytes),
          set.quota != kNoQuota ? std::optional(set.quota) : std::nullopt};
}

std::optional<sets::StoredSet> sets::copy_of_set(const Domain& domain, std::string_view name) {
  return with_sets(domain, [&](const Moment& now) {
    const StoredSet* const set = now.named(name);
    return set != nullptr ? std::optional(*set) : std::nullopt;
  });
}

std::vector<SetInfo> list_sets(const Domain& domain) {
  return with_sets(domain, [](const sets::Moment& now) {
    std::vector<SetInfo> all;
    for (const sets::StoredSet* set : now.all()) all.push_back(sets::info_of(*set));
    std::ranges::sort(all, {}, &SetInfo::name);
    return all;
  });
}

std::optional<SetListing> read_set(const Domain& domain, std::string_view name) {
  return with_sets(domain, [&](const sets::Moment& now) -> std::optional<SetListing> {
    const sets::StoredSet* const set = now.named(name);
    if (set == nullptr) return std::nullopt;
    return SetListing{sets::info_of(*set), now.prefixes(*set)};
  });
}

std::optional<AddressSet> AddressSet::open(const Domain& domain, std::string_view name) {
  return with_sets(domain, [&](const sets::Moment& now) -> std::optional<AddressSet> {
    if (now.named(name) == nullptr) return std::nullopt;
    return AddressSet(domain, &now.store(), key_of_set(name));
  });
}

void AddressSet::contains(std::span<const std::uint32_t> ipv4, std::span<bool> answers) const noexcept {
  answer(store_, key_, ipv4, answers);
}

void AddressSet::contains(std::span<const Address> ipv6, std::span<bool> answers) const noexcept {
  answer(store_, key_, ipv6, answers);
}

NoSet::NoSet(std::string_view name)
    : InputError(fmt::format("there is no set {}; see `gracetree sets list`", quoted(name))) {}

}  // namespace gracetree::classifier
