#pragma once

#include <filesystem>
#include <string>

namespace gracetree::cluster {

/// For a caller that got no answer from the agent in `folder`: says so, with whatever cause this machine
/// shows.
std::string explain_silence(const std::filesystem::path& folder);

}  // namespace gracetree::cluster
