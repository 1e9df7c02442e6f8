#include <fmt/format.h>

#include "classifier/cluster/client/client_parts.hpp"
#include "classifier/cluster/client/room_words.hpp"
#include "classifier/cluster/sets/set_record.hpp"
#include "classifier/cluster/sets/set_uses.hpp"
#include "classifier/sets/feed.hpp"
#include "classifier/sets/moment.hpp"
#include "classifier/text/fields.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {
namespace {

// A larger record would hold up the changes behind it.
constexpr std::size_t kLargestRecord = 4 << 20;
constexpr std::size_t kFewPrefixes = 64;

ChangeReceipt malformed(std::string reason) {
  return {.effect = Effect::kRefused,
          .rejection = Rejection::kMalformed,
          .outcome = cluster::Outcome::kRejected,
          .reason = std::move(reason)};
}

// Puts the lists in order. Gives the refusal of a change that the log would find malformed.
std::optional<ChangeReceipt> check(std::string_view name, SetLists& lists) {
  if (!is_set_name(name)) return malformed(kSetNameRule);
  for (Prefixes* list : {&lists.removed, &lists.added}) {
    if (!std::ranges::all_of(*list, &IpPrefix::valid))
      return malformed("a prefix has no family, is too long, or has bits past its length");
    put_in_order(*list);
    if (list->size() > kMaxPrefixesInSet)
      return malformed(fmt::format("a set holds at most {} prefixes", kMaxPrefixesInSet));
  }
  for (const IpPrefix& prefix : lists.removed) {
    if (std::ranges::binary_search(lists.added, prefix))
      return malformed(format_prefix(prefix) + " is both added and removed");
  }
  return std::nullopt;
}

// For a callback too, so it reads nothing of the host's.
ChangeReceipt explained(ChangeReceipt receipt, std::string_view name, std::span<const IpPrefix> removed) {
  if (receipt.rejection == Rejection::kNoSet) receipt.reason = NoSet(name).what();
  if (receipt.rejection == Rejection::kOtherRevision)
    receipt.reason = fmt::format("the set is at revision {}", receipt.revision);
  if (receipt.rejection == Rejection::kOverQuota) {
    receipt.reason = fmt::format(
        "the set would pass its quota, for which an IPv4 prefix counts as {} bytes and an IPv6 prefix as {}; "
        "see "
        "`gracetree sets list`",
        kSizeOfIpv4Prefix, kSizeOfIpv6Prefix);
  }
  if (receipt.rejection == Rejection::kNoRoom)
    receipt.reason =
        "the tables and the sets leave no room for it; see `gracetree tables list --json` for what takes it, "
        "or " +
        std::string(kRaiseTheHeap);
  if (receipt.rejection == Rejection::kAbsent) {
    const bool is_known = receipt.edit < std::min<std::size_t>(removed.size(), kLastNamedEdit);
    receipt.reason = fmt::format(
        "the set has no entry {}, and only a whole entry can be removed; see `gracetree sets show`",
        is_known ? format_prefix(removed[receipt.edit]) : "for one of the prefixes");
  }
  return receipt;
}

ChangeReceipt missing(std::string_view name, std::uint64_t revision = 0) {
  return explained(
      RuleClient::interpret({cluster::Outcome::kRejected, {}, rejected(Rejection::kNoSet, revision)}), name,
      {});
}

}  // namespace

std::optional<ChangeReceipt> check_address_terms(const Domain& domain, std::span<const RuleLine> lines,
                                                 std::uint64_t revision) {
  AddressTerms terms;
  for (const RuleLine& line : lines) terms.add(line.details.get());
  if (!terms.any) return std::nullopt;
  if (cluster::applied_feature_level(domain) < cluster::FeatureLevel::k0_8)
    return RuleClient::interpret({cluster::Outcome::kNeedsUpgrade});
  for (const SetInfo& set : list_sets(domain)) terms.sets.erase(set.name);
  if (terms.sets.empty()) return std::nullopt;
  return missing(*terms.sets.begin(), revision);
}

void explain_missing_set(const Domain& domain, ChangeReceipt& receipt) {
  if (receipt.rejection != Rejection::kNoSet) return;
  if (const std::string name = set_missed_at(domain, receipt.position); !name.empty())
    receipt.reason =
        fmt::format("a rule names a set that does not exist; create the set {} again first", name);
}

class SetClient::Impl {
 public:
  explicit Impl(RuleClient& client) : rules(client), parts(client.parts()) {}

  Domain domain() { return parts.encoder.host().main.domain(); }

  // An empty record is taken even by a full log.
  ChangeReceipt catch_up() { return RuleClient::interpret(rules.cluster().submit({})); }
  void require_caught_up() {
    if (const ChangeReceipt now = catch_up(); !now)
      throw cluster::Error("cannot learn whether this host has every change: " + now.reason);
  }

  std::string header_bytes(SetHeader header) {
    const Conditions own = parts.encoder.conditions_with_room();
    std::tie(header.author, header.session, header.room) = std::tie(own.author, own.session, own.room);
    std::string bytes;
    Encoder out(bytes);
    encode(out, header);
    return bytes;
  }

  // A change copies the way to each prefix that it touches, but no block twice.
  cluster::Submission submission(const SetHeader& header, const SetLists& lists, std::string_view record,
                                 bool emergency) {
    constexpr std::uint64_t kBytesOfAny = 2048, kBytesOfIpv4Way = 4096, kBytesOfIpv6Way = 8192;
    const std::size_t count = lists.removed.size() + lists.added.size();
    std::uint64_t bytes = 0;
    for (const Prefixes* list : {&lists.removed, &lists.added}) {
      for (const IpPrefix& prefix : *list)
        bytes += prefix.family == Family::kIpv4 ? kBytesOfIpv4Way : kBytesOfIpv6Way;
    }
    if (count > kFewPrefixes || header.operation == SetOperation::kReplace ||
        header.operation == SetOperation::kDelete) {
      const std::vector<SetInfo> sets = list_sets(domain());
      const auto set = std::ranges::find(sets, header.name, &SetInfo::name);
      const std::uint64_t whole = set != sets.end() ? set->used_bytes / 2 : 0;
      bytes = header.operation == SetOperation::kEdit ? std::min(bytes, whole) : whole;
    }
    // The room has a second copy of every set, so no change is too large for the cap.
    bytes =
        std::min({kBytesOfAny + bytes, parts.encoder.host().limits.cap_now() / 4, std::uint64_t{UINT32_MAX}});
    return {.update = record,
            .retired_bytes = static_cast<std::uint32_t>(bytes),
            .steps = static_cast<std::uint16_t>(std::min<std::size_t>(count / 2, UINT16_MAX)),
            .emergency = emergency,
            .needs = cluster::FeatureLevel::k0_8};
  }

  ChangeReceipt change(const SetHeader& header, SetLists lists, bool emergency = false,
                       const std::function<void()>& confirm = {}) {
    if (auto refusal = check(header.name, lists)) return *std::move(refusal);
    std::string record = header_bytes(header);
    const std::size_t header_size = record.size();
    Encoder out(record);
    encode(out, lists);
    return explained(
        record.size() <= kLargestRecord
            ? RuleClient::interpret(rules.cluster().submit(submission(header, lists, record, emergency)))
            : load(record, header_size, confirm),
        header.name, lists.removed);
  }

  // For a deletion that has closed its set, or has found it closed, at that position. Nobody but another
  // deletion can close a set, so one that is open again has been refused, unless it is a later set of the
  // name.
  ChangeReceipt await_deletion(std::string_view name, cluster::Position position) {
    const auto deadline = std::chrono::steady_clock::now() + parts.timeout;
    for (; std::chrono::steady_clock::now() < deadline; host::sleep_for(std::chrono::milliseconds(5))) {
      const std::optional<sets::StoredSet> set = sets::copy_of_set(domain(), name);
      if (set && set->closed_at != 0) continue;
      if (set && set->last_user != 0)
        return RuleClient::interpret(
            {cluster::Outcome::kRejected, position, rejected(Rejection::kSetInUse, set->last_user)});
      if (ChangeReceipt now = catch_up()) return now;
    }
    return {.reason = "the cluster did not say in time whether a rule names the set"};
  }

  RuleClient& rules;
  const RuleClient::Parts parts;

 private:
  // A load travels apart from this client's records, so those go first.
  ChangeReceipt load(std::string_view record, std::size_t header_size, const std::function<void()>& confirm) {
    const ChangeReceipt earlier =
        RuleClient::interpret(rules.cluster().submit({.needs = cluster::FeatureLevel::k0_8}));
    if (!earlier) return not_begun(earlier);
    return interpret_load(parts.loader.load([&](std::ostream& out) { out << record.substr(header_size); },
                                            {.header = record.substr(0, header_size),
                                             .timeout = parts.timeout,
                                             .part = cluster::kNoPart,
                                             .confirm = confirm}));
  }
};

SetClient::SetClient(RuleClient& rules) : impl_(std::make_unique<Impl>(rules)) {}
SetClient::~SetClient() = default;

ChangeReceipt SetClient::create(std::string_view name, std::uint64_t quota_bytes) {
  return impl_->change({.operation = SetOperation::kCreate, .name = name, .quota = quota_bytes}, {});
}

ChangeReceipt SetClient::set_quota(std::string_view name, std::uint64_t quota_bytes) {
  return impl_->change({.operation = SetOperation::kSetQuota, .name = name, .quota = quota_bytes}, {});
}

ChangeReceipt SetClient::erase(std::string_view name) {
  ChangeReceipt receipt = impl_->change({.operation = SetOperation::kDelete, .name = name}, {});
  if (receipt && receipt.revision == kDeletionIsPending)
    receipt = impl_->await_deletion(name, receipt.position);
  if (receipt.rejection != Rejection::kSetInUse) return receipt;
  const std::uint64_t user = std::exchange(receipt.revision, 0);
  receipt.reason = fmt::format("rule {} of a table that this host does not hold names it", user & UINT32_MAX);
  for (const TableInfo& table : list_tables(impl_->domain())) {
    if (table.id == user >> 32)
      receipt.reason = fmt::format("rule {} of the table {} names it", user & UINT32_MAX, table.name);
  }
  return receipt;
}

ChangeReceipt SetClient::restore(const SetListing& listing) {
  return impl_->change({.operation = SetOperation::kCreate,
                        .name = listing.set.name,
                        .revision = listing.set.revision,
                        .quota = listing.set.quota_bytes.value_or(kNoQuota)},
                       {.added = listing.prefixes});
}

void SetClient::submit(std::string_view name, SetEdit edit, RuleClient::Done done) {
  SetLists lists{std::move(edit.remove), std::move(edit.add)};
  if (const auto refusal = check(name, lists)) {
    if (done) done(*refusal);
    return;
  }
  const SetHeader header{.name = name, .revision = edit.if_revision};
  std::string record = impl_->header_bytes(header);
  Encoder out(record);
  encode(out, lists);
  const cluster::Submission submission = impl_->submission(header, lists, record, edit.emergency);
  impl_->rules.cluster().submit(submission,
                                [done = std::move(done), name = std::string(name),
                                 removed = std::move(lists.removed)](const cluster::Receipt& receipt) {
                                  if (done) done(explained(RuleClient::interpret(receipt), name, removed));
                                });
}

ChangeReceipt SetClient::submit(std::string_view name, SetEdit edit) {
  return impl_->change({.name = name, .revision = edit.if_revision},
                       {std::move(edit.remove), std::move(edit.add)}, edit.emergency);
}

SyncReceipt SetClient::sync(std::string_view name, Prefixes prefixes, const SyncOptions& options) {
  constexpr int kTriesWithDifference = 2;
  if (prefixes.empty() && !options.allow_empty)
    throw InputError("the list has no address; to empty the set, add --allow-empty or set allow_empty");
  SetLists wanted{.added = std::move(prefixes)};
  if (auto refusal = check(name, wanted)) return {*std::move(refusal)};
  for (int tries = 0;; ++tries) {
    ChangeReceipt now = impl_->catch_up();
    if (!now) return {not_begun(now)};
    std::optional<SetListing> listing = read_set(impl_->domain(), name);
    if (!listing) return {missing(name)};
    SetLists difference{std::move(listing->prefixes), wanted.added};
    keep_difference(difference.removed, difference.added);
    const std::uint64_t added = difference.added.size(), removed = difference.removed.size();
    if (added + removed == 0) {
      // What was read may be later than the record above, and the position must cover it.
      if (now = impl_->catch_up(); !now) return {not_begun(now)};
      now.revision = listing->set.revision;
      return {now};
    }
    if (tries == kTriesWithDifference || added + removed > wanted.added.size()) {
      return {impl_->change({.operation = SetOperation::kReplace, .name = name, .id = listing->set.id},
                            std::move(wanted), false, options.confirm),
              added, removed};
    }
    const ChangeReceipt receipt =
        impl_->change({.name = name, .id = listing->set.id, .revision = listing->set.revision},
                      std::move(difference), false, options.confirm);
    if (receipt.rejection != Rejection::kOtherRevision) return {receipt, added, removed};
  }
}

std::vector<SetInfo> SetClient::list() {
  impl_->require_caught_up();
  return list_sets(impl_->domain());
}

SetListing SetClient::read(std::string_view name) {
  impl_->require_caught_up();
  std::optional<SetListing> listing = read_set(impl_->domain(), name);
  if (!listing) throw NoSet(name);
  return *std::move(listing);
}

}  // namespace gracetree::classifier
