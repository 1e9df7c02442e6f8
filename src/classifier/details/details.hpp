// How details are made, and how an edit's details combine with those of the rule that it replaces.
#pragma once

#include <atomic>

#include "classifier/details/address_terms.hpp"
#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

// The last moment that text can spell, at the end of the year 9999.
inline constexpr Deadline kLastDeadline{std::chrono::milliseconds(253'402'300'799'999)};
inline constexpr std::chrono::milliseconds kLongestLife = std::chrono::days(36'500);

// What lies before the PackedDetails of a handle.
struct alignas(PackedDetails) DetailsNode {
  std::atomic<std::uint64_t> handles;
  Match name;

  // Sets the head's two lengths. Details that state nothing give no handle.
  static Details make(const Match& name, PackedDetails head, std::span<const Range> lists,
                      std::string_view comment);
  static DetailsNode& of(const PackedDetails* packed);
};

// Writes the notes into a head, and gives the comment. Throws InputError if one is past its limit.
std::string_view pack_notes(const Notes& notes, PackedDetails& head);

// Adds notes to details that have none, or to null. Throws as pack_notes() does.
Details with_notes(const Match& match, const PackedDetails* terms, const Notes& notes);

Details merge_details(const PackedDetails* old, const Match& match, const PackedDetails* given);

// The details of the version that an edit with `given` publishes over one with `old`. Either may be null.
// `match` is the new version's. The result states no absent note, so equal rules have equal details.
inline Details merged(const PackedDetails* old, const Match& match, const PackedDetails* given) {
  return old == nullptr && given == nullptr ? Details{} : merge_details(old, match, given);
}

// The same details with every absent note stated, so that merged() keeps no old one.
Details overriding(const Match& match, const PackedDetails* details);

inline Details without_notes(const Match& match, const Details& details) {
  return details.has_notes() ? merged(details.get(), match, overriding({}, nullptr).get()) : details;
}

// Turns `expires-in` into a deadline, counted from `now`.
void fix_deadline(const Match& match, Details& details, LogTime now);

// The details that a line gives its rule, in a load that is logged at `now`.
Details as_loaded(const Match& match, Details details, LogTime now);

inline bool has_expired(const PackedDetails* details, LogTime now) {
  return details != nullptr && details->deadline() <= now;
}
inline bool has_counter(const PackedDetails* details) {
  return details != nullptr && details->counter == PackedDetails::Counter::kOn;
}
inline bool expires(const PackedDetails* details) {
  return details != nullptr && details->expiry >= PackedDetails::Expiry::kUntil;
}

// Only a cluster's replica acts on these notes, or has sets.
inline bool needs_cluster(const PackedDetails* details) {
  return expires(details) || has_counter(details) || (details != nullptr && details->names_set());
}

// How many of a table's rules have the notes that a replica acts on.
struct NoteCounts {
  std::uint32_t deadlines = 0;
  std::uint32_t counters = 0;

  void add(const PackedDetails* details, int rules = 1) {
    deadlines += expires(details) ? rules : 0;
    counters += has_counter(details) ? rules : 0;
  }
  bool operator==(const NoteCounts&) const = default;
};

// Whether text is UTF-8 with no control character, and so is safe to print.
bool is_printable(std::string_view text);

// ClassBench's sets and traces give ports to any protocol, so a match that its columns can hold is refused
// for that only in words.
enum class Written : std::uint8_t { kAnyhow, kInWords };
Packed pack(WideMatch match, const Notes& notes, Written written);

}  // namespace gracetree::classifier
