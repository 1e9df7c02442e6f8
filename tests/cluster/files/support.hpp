#pragma once

#include <fcntl.h>

#include <random>

#include "cluster/support.hpp"

namespace gracetree::cluster {

/// Lines of random letters, about this many bytes of them.
inline std::string random_lines(std::size_t bytes, unsigned seed) {
  std::mt19937_64 random(seed);
  std::string text(bytes - bytes % 100, '\n');
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (at % 100 != 99) text[at] = static_cast<char>('a' + random() % 26);
  }
  return text;
}

inline auto writer_of(std::string contents) {
  return [contents = std::move(contents)](std::ostream& out) { out << contents; };
}

inline void flip_byte(const fs::path& path, std::uint64_t offset) {
  const File file(path, O_RDWR);
  file.write_at(offset, std::string(1, static_cast<char>(file.read_at(offset, 1).at(0) ^ 1)));
}

/// Oldest first.
inline std::vector<fs::path> checkpoints_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  for (const std::string& name : list_directory(folder)) {
    if (name.ends_with(".checkpoint")) paths.push_back(folder / name);
  }
  return paths;
}

}  // namespace gracetree::cluster
