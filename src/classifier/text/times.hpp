// Deadlines and lengths of time as text. The parsers throw InputError.
#pragma once

#include "gracetree/classifier/details.hpp"

namespace gracetree::classifier {

// Such as "500ms", "10m" or "1h30m".
std::chrono::milliseconds parse_duration(std::string_view word);
std::string format_duration(std::chrono::milliseconds duration);

// "never", or as in RFC 3339. A part of a millisecond counts as a whole one.
Deadline parse_deadline(std::string_view word);
std::string format_time(LogTime time);

}  // namespace gracetree::classifier
