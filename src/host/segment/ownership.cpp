#include "host/segment/ownership.hpp"

#include "host/recovery/roster.hpp"

namespace gracetree::host {
namespace {

std::optional<Owner> owner_at(const Segment& segment, std::uint64_t word) {
  if (word == 0) return std::nullopt;
  const OwnerRecord& record = segment.holdings.owners[word - 1];
  return Owner{record.cluster.data(), record.application.data(), record.history.data(), record.member.data(),
               record.domain};
}

Name to_field(const std::string& text) {
  return text.empty() ? Name{} : to_name(text, "each text of an owner");
}

}  // namespace

std::optional<Owner> read_owner(const Segment& segment) {
  return owner_at(segment, segment.holdings.header->owner.load());
}

bool change_owner(const Segment& segment, const std::optional<Owner>& expected, Owner desired) {
  HoldingsHeader& header = *segment.holdings.header;
  desired.domain = header.id;
  const OwnerRecord record{to_field(desired.cluster), to_field(desired.application),
                           to_field(desired.history), to_field(desired.member), desired.domain};
  const std::uint64_t word = header.owner.load();
  if (owner_at(segment, word) != expected) return false;
  if (expected == desired) return true;
  const std::uint64_t number = header.owner_records_used.fetch_add(1);
  if (number >= kOwnerRecords)
    throw Error("the domain has changed owner " + std::to_string(kOwnerRecords) + " times; make it again");
  OwnerRecord& place = segment.holdings.owners[number];
  if (!segment.commit(&place, sizeof place)) throw_errno("cannot record the domain's owner", errno);
  place = record;
  return swap_if(header.owner, word, number + 1);
}

}  // namespace gracetree::host
