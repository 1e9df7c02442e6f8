// The layout says which hosts' readers get which rules: it has the hosts' labels, and the tables' rollouts.
// It follows from the log alone, and begins at FeatureLevel::k0_8. docs/internals/formats.md has the bytes.
#pragma once

#include "classifier/cluster/records/selector.hpp"

namespace gracetree::classifier {

struct Conditions;

struct Rollout {
  bool selects(const HostProfile& host) const;
  bool asks_about(std::string_view key) const;
  // Leaves out the selectors that the new one covers.
  void widen(const Selector& selector);
  std::vector<std::string> selector_texts() const;

  TableId second = kMainTable;  // the hidden table; see replica_sides.cpp
  std::uint64_t staged_at = 0;  // a revision
  std::vector<Selector> selectors = {};
};

struct Layout {
  // Stored records are judged by this, so it must never change.
  static constexpr std::size_t kMostBytesOfLabels = 720 << 10;
  static constexpr std::size_t kMostBytesOfSelectors = 240 << 10;

  std::string encode() const;
  // Throws FormatError.
  static Layout decode(std::string_view bytes);
  // The limits are apart, so that many labels cannot keep a rollout from starting.
  bool fits() const;
  HostProfile profile_of(std::string name, std::string site) const;

  HostLabels labels;
  std::map<TableId, Rollout> rollouts;
};

// What Conditions::layout holds. A step of a rollout is for the record's table.
struct LayoutChange {
  // The numbers are stored. kStage comes in the header of a load.
  enum class Kind : std::uint8_t { kLabel, kStage, kWiden, kPromote, kAbort };

  std::string encode() const;
  // The whole record, or header, that makes the change under these conditions.
  std::string in_record(Conditions conditions) const;
  // Nothing if the bytes are malformed.
  static std::optional<LayoutChange> decode(std::string_view bytes);
  // Such as "host1 was labelled ring=canary", or "widened to 10%".
  std::string describe() const;
  bool ends_rollout() const { return kind >= Kind::kPromote; }

  Kind kind = Kind::kLabel;
  std::string host = {};  // This and the next are for kLabel.
  std::vector<LabelChange> labels = {};
  Selector selector = {};       // for kStage and kWiden
  std::uint64_t staged_at = 0;  // for the last three, so that a late step cannot reach a later rollout
};

}  // namespace gracetree::classifier
