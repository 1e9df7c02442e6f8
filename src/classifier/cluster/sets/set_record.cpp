#include "classifier/cluster/sets/set_record.hpp"

#include <istream>
#include <ostream>
#include <set>

namespace gracetree::classifier {
namespace {

constexpr int kImageFormat = 80;

// Each family has a count, and then each prefix's length and the rise of its address.
void encode_prefixes(Encoder& out, std::span<const IpPrefix> prefixes) {
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const auto own = [family](const IpPrefix& prefix) { return prefix.family == family; };
    const auto count =
        static_cast<std::size_t>(std::ranges::partition_point(prefixes, own) - prefixes.begin());
    out.number(count);
    for (Address last; const IpPrefix& prefix : prefixes.first(count)) {
      const Address address = prefix.address;
      out.byte(prefix.length);
      out.number(family == Family::kIpv4 ? address.ipv4() - last.ipv4() : address.high - last.high);
      if (prefix.length > 64) out.number(address.high == last.high ? address.low - last.low : address.low);
      last = address;
    }
    prefixes = prefixes.subspan(count);
  }
}

Prefixes decode_prefixes(Decoder& in) {
  constexpr std::size_t kMostReserved = 1 << 20;
  Prefixes prefixes;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const std::size_t end = prefixes.size() + in.number();
    require_format(end <= kMaxPrefixesInSet, "there are too many prefixes");
    prefixes.reserve(std::min(end, kMostReserved));
    for (Address last; prefixes.size() < end; last = prefixes.back().address) {
      IpPrefix prefix{family, {}, in.byte()};
      prefix.address.high = last.high + (family == Family::kIpv4 ? std::uint64_t{in.number()} << 32
                                                                 : in.number<std::uint64_t>());
      if (prefix.length > 64)
        prefix.address.low = (prefix.address.high == last.high ? last.low : 0) + in.number<std::uint64_t>();
      require_format(prefix.valid() && (prefixes.empty() || prefixes.back() < prefix),
                     "a prefix is not valid, or is out of order");
      prefixes.push_back(prefix);
    }
  }
  return prefixes;
}

std::uint64_t read_number(std::istream& in) {
  const auto value = protocol::read_leb128([&] { return static_cast<std::uint8_t>(in.get()); });
  require_format(value && in.good(), "the sets end early");
  return value.value_or(0);
}

// It grows as the bytes come, so a false length takes no memory.
std::string read_text(std::istream& in) {
  constexpr std::uint64_t kBytesAtOnce = 1 << 20;
  std::string text;
  for (std::uint64_t left = read_number(in); left != 0;) {
    const std::size_t count = std::min(left, kBytesAtOnce), before = text.size();
    text.resize(before + count);
    require_format(in.read(&text[before], static_cast<std::streamsize>(count)).good(), "the sets end early");
    left -= count;
  }
  return text;
}

}  // namespace

void encode(Encoder& out, const SetHeader& header) {
  out.byte(kSetRecordFormat);
  out.byte(static_cast<unsigned>(header.operation));
  out.text(header.name);
  out.text(header.author);
  out.number(header.session);
  out.number(header.room / kExtentUnitBytes);
  out.number(header.id);
  out.byte(header.revision ? 1 : 0);
  if (header.revision) out.number(*header.revision);
  out.number(header.quota + 1);  // modulo 2^64
}

SetHeader decode_set_header(Decoder& in) {
  require_format(in.byte() == kSetRecordFormat, "the record has another format");
  SetHeader header{static_cast<SetOperation>(in.byte()), in.text(),  in.text(), in.number<std::uint64_t>(),
                   in.number() * kExtentUnitBytes,       in.number()};
  const unsigned has_revision = in.byte();
  if (has_revision != 0) header.revision = in.number<std::uint64_t>();
  header.quota = in.number<std::uint64_t>() - 1;
  require_format(
      header.operation <= SetOperation::kEndDeletion && has_revision <= 1 && is_set_name(header.name),
      "the change of a set is not valid");
  return header;
}

void encode(Encoder& out, const SetLists& lists) {
  encode_prefixes(out, lists.removed);
  encode_prefixes(out, lists.added);
}

SetLists decode_set_lists(Decoder& in) {
  SetLists lists{decode_prefixes(in), decode_prefixes(in)};
  const auto is_added = [&](const IpPrefix& prefix) {
    return std::ranges::binary_search(lists.added, prefix);
  };
  require_format(in.done() && std::ranges::none_of(lists.removed, is_added),
                 "the lists of prefixes are not valid");
  return lists;
}

void SetsImage::write(std::ostream& out) const {
  if (last_id == 0) return;
  std::string head(1, kImageFormat);
  Encoder encoder(head);
  encoder.number(last_id);
  encoder.number(sets.size());
  out << std::exchange(head, {});
  for (const Set& set : sets) {
    encoder.text(set.name);
    for (const std::uint64_t number : {std::uint64_t{set.id}, set.revision, set.quota, set.lists.size()})
      encoder.number(number);
    out << std::exchange(head, {}) << set.lists;
    encoder.number(set.closed_at);
    encoder.text(set.closed_by);
    encoder.number(set.last_user);
    out << std::exchange(head, {});
  }
}

SetsImage SetsImage::read(std::istream& in) {
  if (in.peek() != kImageFormat) return {};
  in.ignore();
  const std::uint64_t last_id = read_number(in), count = read_number(in);
  require_format(last_id != 0 && last_id <= UINT32_MAX && count <= kMaxSets, "there are too many sets");
  SetsImage image{static_cast<std::uint32_t>(last_id)};
  std::set<std::uint64_t> keys;
  for (std::uint64_t before = 0; image.sets.size() < count;) {
    std::string name = read_text(in);
    const std::uint64_t id = read_number(in);
    require_format(is_set_name(name) && keys.insert(key_of_set(name)).second &&
                       id > std::exchange(before, id) && id <= last_id,
                   "a set is not valid");
    image.sets.push_back({std::move(name), static_cast<std::uint32_t>(id), read_number(in), read_number(in),
                          read_text(in), read_number(in), read_text(in), read_number(in)});
  }
  return image;
}

}  // namespace gracetree::classifier
