// Samples and segments as text for a terminal. Control characters in users' names are escaped.
#pragma once

#include <span>
#include <string>

#include "observe/sample.hpp"

namespace gracetree::observe {

// Given an earlier sample, it adds rates, and latencies are those since then.
std::string readable_text(const Sample& sample, const Sample* earlier = nullptr);
std::string readable_text(std::span<const SegmentInfo> segments);

std::string size_text(std::uint64_t bytes);

}  // namespace gracetree::observe
