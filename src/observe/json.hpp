// The JSON forms of samples, reports and segments. docs/reference/status.md lists their keys.
#pragma once

#include <span>
#include <string>

#include "gracetree/report.hpp"
#include "observe/sample.hpp"

namespace gracetree::observe {

std::string json_text(const Sample& sample);
std::string json_text(std::span<const SegmentInfo> segments);
// On one line.
std::string json_text(const Report& report);

// The text with U+FFFD for each byte that is not valid UTF-8.
std::string valid_utf8(const std::string& text);

}  // namespace gracetree::observe
