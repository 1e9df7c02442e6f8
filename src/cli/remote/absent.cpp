// For `gracetree`.
#include <fstream>

#include "cli/hand_over.hpp"
#include "cli/remote/api.hpp"

gracetree::cli::RemoteApi gracetree::cli::remote_api() {
  std::ifstream line("/proc/self/cmdline");
  std::vector<std::string> words;
  line.ignore(std::numeric_limits<std::streamsize>::max(), '\0');
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  hand_over("gracetree-remote", std::move(words));
}
