#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>

namespace gracetree::fleet {

// A set of numbers, kept as runs. A writer numbers its submissions in order, so millions fit in a few runs.
class SerialSet {
 public:
  // Returns false if the number was already there.
  bool insert(std::uint64_t serial);
  // Returns how many of [first, end) were new.
  std::uint64_t insert_run(std::uint64_t first, std::uint64_t end);
  void merge(const SerialSet& other);

  [[nodiscard]] std::uint64_t size() const;
  [[nodiscard]] std::uint64_t count_shared_with(const SerialSet& other) const;
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  bool operator==(const SerialSet&) const = default;

  friend void to_json(nlohmann::json& json, const SerialSet& set);
  friend void from_json(const nlohmann::json& json, SerialSet& set);

 private:
  std::map<std::uint64_t, std::uint64_t> runs_;  // first -> end; disjoint, and never adjacent
};

}  // namespace gracetree::fleet
