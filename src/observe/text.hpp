// Samples and segments as text for a terminal. Control characters in users' names are escaped.
#pragma once

#include <span>
#include <string>

#include "observe/sample.hpp"

namespace gracetree::observe {

// Given an earlier sample, it adds rates, and latencies are those since then.
std::string readable_text(const Sample& sample, const Sample* earlier = nullptr);
std::string readable_text(std::span<const SegmentInfo> segments);

// Escapes control characters and broken UTF-8, and leaves quotation marks alone.
std::string printable(std::string_view text);
std::string size_text(std::uint64_t bytes);

}  // namespace gracetree::observe
