#include "classifier/details/details.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstring>

#include "classifier/table/stored_rule.hpp"

namespace gracetree::classifier {
namespace {

using Counter = PackedDetails::Counter;
using Expiry = PackedDetails::Expiry;

static_assert(sizeof(PackedDetails) == 64 && std::has_unique_object_representations_v<PackedDetails>,
              "details are compared as bytes");

constexpr PackedDetails kNoDetails;

const PackedDetails& or_none(const PackedDetails* details) {
  return details != nullptr ? *details : kNoDetails;
}

bool states_an_absence(const PackedDetails& details) {
  return details.expiry == Expiry::kNone || details.counter == Counter::kOff ||
         (details.states_comment && details.comment_bytes == 0);
}

}  // namespace

Details DetailsNode::make(const Match& name, PackedDetails head, std::span<const Range> lists,
                          std::string_view comment) {
  Details details;
  if (!head.has_match() && !head.has_notes()) return details;
  head.list_entries = static_cast<std::uint16_t>(lists.size());
  head.comment_bytes = static_cast<std::uint8_t>(comment.size());
  auto* const node = new (::operator new(sizeof(DetailsNode) + head.size())) DetailsNode{1, name};
  auto* const packed = new (node + 1) PackedDetails(head);
  Range* const end =
      std::uninitialized_copy(lists.begin(), lists.end(), reinterpret_cast<Range*>(packed + 1));
  std::ranges::copy(comment, reinterpret_cast<char*>(end));
  details.packed_ = packed;
  return details;
}

DetailsNode& DetailsNode::of(const PackedDetails* packed) {
  return reinterpret_cast<DetailsNode*>(const_cast<PackedDetails*>(packed))[-1];
}

Details with_notes(const Match& match, const PackedDetails* terms, const Notes& notes) {
  PackedDetails head = or_none(terms);
  const std::string_view comment = pack_notes(notes, head);
  return DetailsNode::make(match, head, or_none(terms).lists(), comment);
}

Details::Details(const Notes& notes) : Details(with_notes({}, nullptr, notes)) {}

Details Details::of(const Rule& rule_in_table) {
  const PackedDetails* const packed = details_of(rule_in_table);
  if (packed == nullptr) return {};
  return DetailsNode::make(rule_in_table.key.match, *packed, packed->lists(), packed->comment());
}

const Match& Details::name() const noexcept { return DetailsNode::of(packed_).name; }

void Details::hold() const noexcept { ++DetailsNode::of(packed_).handles; }

void Details::release() const noexcept {
  if (DetailsNode& node = DetailsNode::of(packed_); --node.handles == 0) ::operator delete(&node);
}

bool Details::operator==(const Details& other) const noexcept {
  if (packed_ == nullptr || other.packed_ == nullptr) return packed_ == other.packed_;
  return packed_->size() == other->size() && std::memcmp(packed_, other.packed_, packed_->size()) == 0;
}

const PackedDetails* details_of(const Rule& rule_in_table) noexcept {
  return reinterpret_cast<const StoredRule&>(rule_in_table).details();
}

bool is_printable(std::string_view text) {
  constexpr std::array<char32_t, 5> kLeastOfLength = {0x20, 0, 0xA0, 0x800, 0x1'0000};
  while (!text.empty()) {
    const auto lead = static_cast<unsigned char>(text.front());
    const auto ones = static_cast<std::size_t>(std::countl_one(lead));
    if (ones == 1 || ones > 4 || ones > text.size()) return false;
    char32_t code = lead & 0x7FU >> ones;
    for (std::size_t i = 1; i < ones; ++i) {
      if ((text[i] & 0xC0) != 0x80) return false;
      code = code << 6 | (text[i] & 0x3F);
    }
    const bool surrogate = code >= 0xD800 && code <= 0xDFFF;
    if (code < kLeastOfLength[ones] || code == 0x7F || surrogate || code > 0x10'FFFF) return false;
    text.remove_prefix(std::max<std::size_t>(ones, 1));
  }
  return true;
}

std::string_view pack_notes(const Notes& notes, PackedDetails& head) {
  if (notes.until && notes.expires_in) throw InputError("give either expires-in or until, and not both");
  if (notes.until == kNever) {
    head.expiry = Expiry::kNone;
  } else if (notes.until) {
    if (*notes.until < Deadline{} || *notes.until > kLastDeadline)
      throw InputError("until takes a time in the years 1970 to 9999");
    head.expiry = Expiry::kUntil;
    head.expiry_ms = notes.until->time_since_epoch().count();
  } else if (notes.expires_in) {
    if (notes.expires_in->count() < 1 || *notes.expires_in > kLongestLife)
      throw InputError("expires-in takes a time from 1ms to 36500d");
    head.expiry = Expiry::kExpiresIn;
    head.expiry_ms = notes.expires_in->count();
  }
  if (notes.counter) head.counter = *notes.counter ? Counter::kOn : Counter::kOff;
  if (!notes.comment) return {};
  if (notes.comment->size() > kMaxCommentBytes) {
    throw InputError(
        fmt::format("the comment has {} bytes, and may have {}", notes.comment->size(), kMaxCommentBytes));
  }
  if (!is_printable(*notes.comment)) throw InputError("the comment is not UTF-8, or has a control character");
  head.states_comment = true;
  return *notes.comment;
}

Notes PackedDetails::notes() const {
  Notes notes;
  if (expiry == Expiry::kExpiresIn) {
    notes.expires_in = std::chrono::milliseconds(expiry_ms);
  } else if (expiry != Expiry::kUnstated) {
    notes.until = deadline();
  }
  if (counter != Counter::kUnstated) notes.counter = counter == Counter::kOn;
  if (states_comment) notes.comment = comment();
  return notes;
}

Details merge_details(const PackedDetails* old, const Match& match, const PackedDetails* given) {
  const PackedDetails& before = or_none(old);
  const PackedDetails& edit = or_none(given);
  const PackedDetails& terms = !match.is_wide() ? kNoDetails : edit.has_match() ? edit : before;
  const PackedDetails& timed = edit.expiry != Expiry::kUnstated ? edit : before;
  const Counter counter = (edit.counter != Counter::kUnstated ? edit : before).counter;
  const std::string_view comment = (edit.states_comment ? edit : before).comment();
  PackedDetails head = terms;
  head.expiry = timed.expiry == Expiry::kNone ? Expiry::kUnstated : timed.expiry;
  head.expiry_ms = timed.expiry_ms;
  head.counter = counter == Counter::kOn ? Counter::kOn : Counter::kUnstated;
  head.states_comment = !comment.empty();
  return DetailsNode::make(match, head, terms.lists(), comment);
}

void fix_deadline(const Match& match, Details& details, LogTime now) {
  if (!details || details->expiry != Expiry::kExpiresIn) return;
  PackedDetails head = *details;
  head.expiry = Expiry::kUntil;
  head.expiry_ms = std::clamp(now + std::chrono::milliseconds(head.expiry_ms), Deadline{}, kLastDeadline)
                       .time_since_epoch()
                       .count();
  details = DetailsNode::make(match, head, details->lists(), details->comment());
}

Details as_loaded(const Match& match, Details details, LogTime now) {
  fix_deadline(match, details, now);
  if (details && states_an_absence(*details)) return merged(nullptr, match, details.get());
  return details;
}

Details overriding(const Match& match, const PackedDetails* details) {
  const PackedDetails& given = or_none(details);
  PackedDetails head = given;
  if (head.expiry == Expiry::kUnstated) head.expiry = Expiry::kNone;
  if (head.counter == Counter::kUnstated) head.counter = Counter::kOff;
  head.states_comment = true;
  return DetailsNode::make(match, head, given.lists(), given.comment());
}

}  // namespace gracetree::classifier
