// Lets another program, which lies beside this one, do a command.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <system_error>
#include <vector>

namespace gracetree::cli {

[[noreturn]] inline void hand_over(const char* program, std::vector<std::string> words) {
  const auto path = std::filesystem::read_symlink("/proc/self/exe").replace_filename(program);
  words.insert(words.begin(), path.string());
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  execv(path.c_str(), arguments.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + path.string());
}

}  // namespace gracetree::cli
