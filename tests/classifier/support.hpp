// What the classifier's tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "classifier/generate/fill.hpp"
#include "classifier/generate/popularity.hpp"
#include "classifier/lookup/vector.hpp"
#include "classifier/text/input.hpp"
#include "classifier/write/writer.hpp"
#include "gracetree/classifier/builder.hpp"

namespace gracetree::classifier {

inline constexpr RuleBytes kSmallRules{kMinRuleBytes, kMinRuleBytes};

inline Options small_options() { return {.heap_bytes = 1 << 30, .max_processors = 64, .log_reports = false}; }
inline Domain small_domain() { return Domain::anonymous(small_options()); }

inline std::string read_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

class Folder {
 public:
  Folder() {
    std::string name = std::filesystem::temp_directory_path() / "gracetree-classifier-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw std::runtime_error("cannot make a temporary folder");
    path_ = name;
  }
  ~Folder() { std::filesystem::remove_all(path_); }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;

  std::string operator/(std::string_view name) const { return path_ / name; }
  std::string write(std::string_view name, std::string_view contents) const {
    std::ofstream(path_ / name, std::ios::binary) << contents;
    return *this / name;
  }

 private:
  std::filesystem::path path_;
};

struct Ran {
  int code;
  std::string out, err;
};

// Runs the gracetree program through the shell.
inline Ran run_gracetree(const Folder& folder, const std::string& arguments) {
  const std::string command =
      GRACETREE_BINARY_DIR "/gracetree " + arguments + " >" + folder / "out" + " 2>" + folder / "err";
  const int status = std::system(command.c_str());
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, read_file(folder / "out"), read_file(folder / "err")};
}

// Rules and packets from a few values, so that they often collide, overlap and touch each other's edges.
class Crowd {
 public:
  explicit Crowd(std::uint64_t seed) : random_(seed) {}

  std::uint32_t below(std::size_t limit) { return static_cast<std::uint32_t>(random_() % limit); }

  Packet packet() {
    return {address(), address(), port(), port(), pick<std::uint8_t>({0, 1, 6, 17, 22, 255})};
  }

  // These two also draw what a trace or a ClassBench line cannot say.
  Packet captured_packet() {
    Packet drawn = packet();
    if (below(2) == 0) drawn.tcp_flags = TcpFlags::of(flags());
    drawn.later_fragment = below(8) == 0;
    return drawn;
  }
  Match flagged_match() {
    Match drawn = match();
    if (below(4) == 0) std::tie(drawn.tcp_flags, drawn.tcp_flags_mask) = std::pair{flags(), flags()};
    return drawn;
  }

  Match match() {
    const Packet sample = packet();
    const auto length = [&] { return static_cast<std::uint8_t>(below(2) == 0 ? below(33) : 32); };
    return {sample.source, sample.destination, ports(),         ports(),
            length(),      length(),           sample.protocol, pick<std::uint8_t>({0, 0xFF, 0xFF, 0x0F})};
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }
  std::uint32_t address() {
    return pick<std::uint32_t>({0, 0x0A00'0000, 0x0A01'FFFF, 0xFFFF'FFFF}) ^ below(4);
  }
  std::uint8_t flags() { return pick<std::uint8_t>({0, 0x02, 0x10, 0x12, 0xFF}); }
  std::uint16_t port() { return pick<std::uint16_t>({0, 1, 79, 80, 81, 1023, 1024, 32768, 65535}); }
  PortRange ports() {
    const std::uint16_t a = port();
    const std::uint16_t b = below(2) == 0 ? a : port();
    return below(3) == 0 ? PortRange{} : PortRange{std::min(a, b), std::max(a, b)};
  }

  Random random_;
};

// The plainest table that could work.
class Model {
 public:
  Outcome apply(const Edit& edit) {
    const RuleKey key = edit.key.canonical();
    const auto found = rules.find(key);
    if (edit.operation == Operation::kInsert && found != rules.end()) return Outcome::kExists;
    if (edit.operation != Operation::kInsert && found == rules.end()) return Outcome::kAbsent;
    if (edit.operation == Operation::kErase) {
      rules.erase(found);
    } else {
      const std::uint32_t version = found == rules.end() ? 1 : found->second.version + 1;
      rules[key] =
          edit.operation == Operation::kReissue ? sealed_rule(key, version) : Rule{key, edit.action, version};
    }
    return Outcome::kDone;
  }

  Rule lookup(const Packet& packet) const {
    const Rule* winner = nullptr;
    for (const auto& [key, rule] : rules) {
      if (winner != nullptr && key.number > winner->key.number) break;
      if (key.match.contains(packet) && (winner == nullptr || precedes(key, winner->key))) winner = &rule;
    }
    return winner != nullptr ? *winner : Rule{};
  }

  // An edit of any kind, most often one that succeeds.
  Edit random_edit(Crowd& crowd, std::uint32_t numbers, bool flags = false) const {
    Edit edit{Operation::kInsert,
              {crowd.below(numbers) + 1, flags ? crowd.flagged_match() : crowd.match()},
              crowd.below(1000),
              kMinRuleBytes + crowd.below(300)};
    if (!rules.empty() && crowd.below(2) == 0) {
      edit.operation = static_cast<Operation>(1 + crowd.below(4));
      const auto near = rules.lower_bound(edit.key);
      if (near != rules.end()) edit.key = near->first;
    }
    return edit;
  }

  std::map<RuleKey, Rule> rules;
};

inline std::map<RuleKey, Rule> contents(const Table& table) {
  std::map<RuleKey, Rule> rules;
  table.for_each([&](const Rule& rule, Ref) {
    EXPECT_TRUE(rules.emplace(rule.key, rule).second) << "a key is there twice";
  });
  return rules;
}

}  // namespace gracetree::classifier
