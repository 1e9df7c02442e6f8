// Named sets of IPv4 and IPv6 prefixes, which rules refer to as `src @NAME`. See docs/guide/address-sets.md.
//
//   SetClient sets(rules);   // a RuleClient
//   sets.create("blocked");
//   sets.sync("blocked", read_feed("drop.txt"));
//   rules.submit(parse_edit("insert 10 src @blocked action 1"));
//
// A change of a set takes effect whole, in one order with the changes of the tables. A burst of lookups sees
// its table and every set as they stood at one moment.
//
// Limits: 4,096 sets. Costs: every member holds every set. A change copies about 4 KiB for each IPv4 prefix
// that it touches, and never more than the set.
#pragma once

#include <filesystem>

#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

inline constexpr std::size_t kMaxSets = 4096;
inline constexpr std::size_t kMaxPrefixesInSet = 100'000'000;
// A set's size, which its quota limits, is this much for each prefix.
inline constexpr std::uint64_t kSizeOfIpv4Prefix = 32, kSizeOfIpv6Prefix = 128;

struct IpPrefix {
  Family family = Family::kIpv4;
  Address address = {};  // An IPv4 address takes the first 32 bits.
  std::uint8_t length = 0;

  // Whether it has one family, and no bits past its length.
  constexpr bool valid() const {
    return ((family == Family::kIpv4 && length <= 32) || (family == Family::kIpv6 && length <= 128)) &&
           address.first_bits(length) == address;
  }
  auto operator<=>(const IpPrefix&) const = default;
};
using Prefixes = std::vector<IpPrefix>;

// Appends an address or a prefix, or the fewest prefixes that make up a range `A-B`. Throws InputError.
void parse_set_entry(std::string_view entry, Prefixes& prefixes);
// Reads a file of such entries, as feeds publish them. "-" is standard input. The result is in order, and has
// no repeats. Throws InputError. `progress` is told now and then how many prefixes have been read.
Prefixes read_feed(const std::filesystem::path& file,
                   const std::function<void(std::uint64_t)>& progress = {});
// A single address has no length.
std::string format_prefix(const IpPrefix& prefix);

struct SetInfo {
  std::string name;
  std::uint32_t id = 0;        // no other set ever has it
  std::uint64_t revision = 0;  // one more with each change of its prefixes
  std::uint64_t ipv4_prefixes = 0;
  std::uint64_t ipv6_prefixes = 0;
  std::uint64_t used_bytes = 0;  // of the room that the sets and the tables share
  std::optional<std::uint64_t> quota_bytes{};

  std::uint64_t prefixes() const { return ipv4_prefixes + ipv6_prefixes; }
  std::uint64_t size_bytes() const {
    return ipv4_prefixes * kSizeOfIpv4Prefix + ipv6_prefixes * kSizeOfIpv6Prefix;
  }
  bool operator==(const SetInfo&) const = default;
};

struct SetListing {
  SetInfo set;
  Prefixes prefixes;  // in order
};

// A member's sets as it has them now, by name. These two make a processor for the length of the call.
std::vector<SetInfo> list_sets(const Domain& domain);
// Nothing if there is no such set.
std::optional<SetListing> read_set(const Domain& domain, std::string_view name);

// Asks a host's set about addresses, with no rule. Any number of threads may share the handle. While no set
// has the name, it contains nothing.
class AddressSet {
 public:
  // Nothing if there is no such set.
  static std::optional<AddressSet> open(const Domain& domain, std::string_view name);

  // For use in a read section. `answers` is at least as long as `addresses`, and all are of one moment. They
  // are async-signal-safe, never wait, and are fastest with 32 or more addresses.
  void contains(std::span<const std::uint32_t> ipv4, std::span<bool> answers) const noexcept;
  void contains(std::span<const Address> ipv6, std::span<bool> answers) const noexcept;

 private:
  AddressSet(Domain domain, const void* store, std::uint64_t key)
      : domain_(std::move(domain)), store_(store), key_(key) {}

  Domain domain_;
  const void* store_;
  std::uint64_t key_;
};

// The prefixes may come in any order, and with repeats. None may be in both lists.
struct SetEdit {
  Prefixes add = {};                           // One that the set has already is passed over.
  Prefixes remove = {};                        // One that the set lacks gets the change refused, as kAbsent.
  std::optional<std::uint64_t> if_revision{};  // of the set
  bool emergency = false;                      // as in cluster::Submission
};

struct SyncOptions {
  bool allow_empty = false;         // Otherwise an empty list throws InputError.
  std::function<void()> confirm{};  // as in cluster::LoadOptions, for a change too large for a record
};

struct SyncReceipt : ChangeReceipt {
  // Beside the set as it was last read. If both are 0, nothing was logged.
  std::uint64_t added = 0;
  std::uint64_t removed = 0;
};

// Changes the sets through a RuleClient's host, in that client's name and order. Thread-safe. A receipt's
// revision is the set's. Every change needs cluster::FeatureLevel::k0_8.
class SetClient {
 public:
  // `rules` must outlive this. Its table does not matter.
  explicit SetClient(RuleClient& rules);
  ~SetClient();
  SetClient(const SetClient&) = delete;
  SetClient& operator=(const SetClient&) = delete;

  // A name is as a table's. A quota may be kNoQuota.
  ChangeReceipt create(std::string_view name, std::uint64_t quota_bytes = kNoQuota);
  // A quota below the set's size is refused as kOverQuota.
  ChangeReceipt set_quota(std::string_view name, std::uint64_t quota_bytes);
  // It is refused as kSetInUse while a rule names the set.
  ChangeReceipt erase(std::string_view name);

  // As RuleClient::submit(). Only the form that waits takes a change that is too large for a record.
  void submit(std::string_view name, SetEdit edit, RuleClient::Done done);
  ChangeReceipt submit(std::string_view name, SetEdit edit);
  // Makes the set hold exactly these prefixes, as one change. It sends only the difference, unless other
  // writers keep changing the set.
  SyncReceipt sync(std::string_view name, Prefixes prefixes, const SyncOptions& options = {});
  // For a restore: creates the set with its prefixes, revision and quota, as one change.
  ChangeReceipt restore(const SetListing& listing);

  // These count every change that was accepted before the call. They throw cluster::Error if this host cannot
  // catch up, and read() throws NoSet.
  std::vector<SetInfo> list();
  SetListing read(std::string_view name);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

class NoSet : public InputError {
 public:
  explicit NoSet(std::string_view name);
};

}  // namespace gracetree::classifier
