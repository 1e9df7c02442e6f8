// Says why a change did not fit, from the tables that the client's host has now.
#pragma once

#include <string>

#include "classifier/cluster/client/change_encoder.hpp"

namespace gracetree::classifier {

// What the room was wanted for.
enum class Wanting : std::uint8_t { kOwnTable, kNewTable };

// Such as "640 bytes" or "1.6 MB".
std::string format_size(std::uint64_t bytes);

// Such as "the table team takes 134 MB of the 141 MB that all the tables share". It names the table that
// takes the most room, and is empty if that is the client's own.
std::string name_holder_of_room(const HostFigures& host, Wanting wanting = Wanting::kOwnTable);

inline constexpr std::string_view kRaiseTheHeap =
    "raise heap_bytes on every member, as docs/guide/hosts.md says";

// These give the reason of a receipt.
std::string explain_no_room(const HostFigures& host, Wanting wanting = Wanting::kOwnTable);
std::string explain_quota(const HostFigures& host);
std::string explain_low_quota(const HostFigures& host, std::string_view table);

}  // namespace gracetree::classifier
