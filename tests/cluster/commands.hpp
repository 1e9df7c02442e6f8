// Runs the operator's commands, with every member in a process of its own.
#pragma once

#include <csignal>
#include <regex>
#include <sstream>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/io/child.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {

using Words = std::vector<std::string>;

inline const std::string kProgram = GRACETREE_BINARY_DIR "/gracetree";
inline const std::string kWebRule = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF";

class Commands : public testing::Test {
 protected:
  ~Commands() override { run({"down", "--erase"}); }

  /// Returns the output, which starts with the exit status if that is not 0. It leaves out the
  /// progress that a load shows once it has taken 2 s.
  std::string run_alone(Words words) {
    const auto log = folder_.path() / "output";
    fs::remove(log);
    words.insert(words.begin(), kProgram);
    Child child(words, log, Child::Lifetime::kBound);
    EXPECT_TRUE(eventually([&] { return child.exit_status().has_value(); }, 180s));
    const int status = child.exit_status().value_or(-1);
    std::string output = read_file(log);
    while (std::regex_search(output.substr(0, 200), std::regex("^gracetree: [1-9][0-9]* s: .*\n")))
      output.erase(0, output.find('\n') + 1);
    return (status == 0 ? "" : "exit " + std::to_string(status) + ": ") + output;
  }

  std::string run(Words words) {
    words.insert(words.end(), {"--cluster", file_});
    return run_alone(std::move(words));
  }

  void insert(const std::string& number) {
    const auto output = run({"rules", "insert", number, kWebRule, "--wait"});
    EXPECT_FALSE(output.starts_with("exit")) << output;
  }

  /// What `rules list` prints, without its comment lines.
  std::string rules(Words options = {}) {
    options.insert(options.begin(), {"rules", "list"});
    std::istringstream list(run(std::move(options)));
    std::string kept;
    for (std::string line; std::getline(list, line);) kept += line.starts_with('#') ? "" : line + "\n";
    return kept;
  }

  std::string lookup(const std::string& host) {
    return run({"rules", "lookup", "10.1.2.3", "192.0.2.1", "5000", "80", "6", "--host", host});
  }

  void signal(const std::string& name, int number) {
    const auto config = Config::load(file_);
    const auto member = config.index_of(name);
    const auto process = Folder::holder(config, member).value_or(0);
    ASSERT_GT(process, 0);
    ::kill(-process, number);
    if (number == SIGKILL) {
      ASSERT_TRUE(eventually([&] { return !Folder::holder(config, member); }));
    }
  }

  ScratchFolder folder_;
  std::string file_ = folder_.path() /
                      "a folder with a name so long that no Unix socket could have its path" / "cluster.toml";
};

}  // namespace gracetree::cluster
