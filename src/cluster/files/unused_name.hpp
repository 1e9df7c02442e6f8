// Names what is set aside. What was set aside earlier may be a last copy, so it is never replaced.
#pragma once

#include <filesystem>
#include <string>

namespace gracetree::cluster {

/// `wanted` if nothing has that name, or else the first free one of `wanted`-2, `wanted`-3 and so on.
inline std::filesystem::path unused_name(const std::filesystem::path& wanted) {
  auto name = wanted;
  for (int count = 2; std::filesystem::exists(name); ++count)
    name = wanted.string() + "-" + std::to_string(count);
  return name;
}

}  // namespace gracetree::cluster
