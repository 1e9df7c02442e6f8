// What ends a line, in the lists that people and scripts write: rules, changes, traces and hosts.
//
// A line ends at a line feed (LF). A carriage return (CR) ends one only in text that has no LF, since a
// script that builds lines from a file with CRLF ends leaves a CR in the middle of each. Both halves of such
// a line may be valid, and mean something else than the whole. So a line with two readings is refused.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace gracetree::cluster {

inline constexpr const char* kStrayCarriageReturn =
    "a carriage return stands inside this line, as when a script builds lines from a file with CRLF ends; "
    "remove it with `tr -d '\\r'`, or end every line in the same way";
inline constexpr const char* kRemarkHidesLine =
    "this remark goes on after a character that some editors show as a line end; end the line with a line "
    "feed";

/// For text that has no LF: turns the CRs among its first `count` bytes into LFs. One that a blank follows is
/// left, since that is how a script's only line looks.
void end_lines_at_carriage_returns(std::string& text, std::size_t count = std::string::npos);

/// The first part between CRs that is not blank. Nothing, if a later part holds more than a remark.
std::optional<std::string_view> without_carriage_returns(std::string_view line);

/// Whether more than another remark follows a vertical tab, a form feed, or one of Unicode's line ends.
bool hides_line(std::string_view remark);

}  // namespace gracetree::cluster
