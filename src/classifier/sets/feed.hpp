// What the readers and writers of lists of prefixes share. sets.hpp has the public calls.
#pragma once

#include "gracetree/classifier/sets.hpp"

namespace gracetree::classifier {

// A set that is printed has these comments as its first and last lines, so that one which was cut short is
// known.
inline constexpr std::string_view kSetBegins = "# gracetree's list of addresses begins";
inline constexpr std::string_view kSetEnds = "# gracetree's list of addresses ends";

// Whether the text has the form of an address, a prefix or a range, and nothing more.
bool is_set_entry(std::string_view text);

// Takes what two lists in order have in common out of both.
void keep_difference(Prefixes& some, Prefixes& others);
// Sorts them, and drops repeats.
void put_in_order(Prefixes& prefixes);

}  // namespace gracetree::classifier
