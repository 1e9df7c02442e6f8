// The layout says which hosts' readers get which rules: it has the hosts' labels, and the tables' placements
// and rollouts. It follows from the log alone, and begins at FeatureLevel::k0_8. docs/internals/formats.md
// has the bytes.
#pragma once

#include "classifier/cluster/records/selector.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::classifier {

struct Conditions;
class Decoder;
class Encoder;

// The decoding calls here throw FormatError.
void encode_labels(Encoder& out, const HostLabels& hosts);
HostLabels decode_labels(Decoder& in);

struct Rollout {
  bool selects(const HostProfile& host) const;
  bool asks_about(std::string_view key) const;
  // Leaves out the selectors that the new one covers.
  void widen(const Selector& selector);
  std::vector<std::string> selector_texts() const;
  // Stored records are judged by this.
  bool fits() const;
  void encode(Encoder& out) const;
  static Rollout decode(Decoder& in);

  TableId second = kMainTable;  // the hidden table; see replica_sides.cpp
  std::uint64_t staged_at = 0;  // a revision
  std::vector<Selector> selectors = {};
};

// A placed table's share of what all the tables have together.
struct Allotment {
  bool operator==(const Allotment&) const = default;
  // These three go field by field.
  Allotment at_least(const Allotment& other) const;
  Allotment at_most(const Allotment& other) const;
  bool covers(const Allotment& other) const { return at_least(other) == *this; }

  std::uint64_t bytes = 0;  // of the room
  std::uint32_t counters = 0;
  bool second_side = false;  // a place among the tables, for a rollout
};

// See table_set_placement.cpp.
struct Placement {
  bool selects(const HostProfile& host) const;
  std::vector<std::string> selector_texts() const;
  void encode(Encoder& out) const;
  static Placement decode(Decoder& in);

  std::string name;
  std::vector<Selector> selectors = {};  // While the table is being moved, the new one comes second.
  Allotment allotted = {};               // what it counts for in the verdicts of other tables
  Allotment ceiling = {};                // what its own are judged by; no more than that
  TableId second = kMainTable;           // the id for a rollout's hidden table, if that is allotted
  std::uint64_t borrowed = 0;            // by emergencies, beyond the room
  cluster::Position ceiling_set_at{};
};

struct Layout {
  // Stored records are judged by these, so they must never change.
  static constexpr std::size_t kMostBytesOfLabels = 600 << 10;
  static constexpr std::size_t kMostBytesOfRollout = 1800;   // of its selectors together
  static constexpr std::size_t kMostBytesOfPlacement = 200;  // of each selector

  std::string encode() const;
  static Layout decode(std::string_view bytes);
  // The limits are apart, so that many labels cannot keep a rollout from starting.
  static bool fit(const HostLabels& labels);
  HostProfile profile_of(std::string name, std::string site) const;
  void relabel(const std::string& host, const std::vector<LabelChange>& changes);
  // kMainTable if no placed table has the name.
  TableId id_of_placed(std::string_view name) const;

  HostLabels labels;
  std::map<TableId, Rollout> rollouts;  // A member has that of a placed table only if it holds the table.
  std::map<TableId, Placement> placements = {};
};

// What Conditions::layout holds. All but kLabel are for the record's table, which may be one that it creates.
struct LayoutChange {
  // The numbers are stored. kStage comes in the header of a load.
  enum class Kind : std::uint8_t {
    kLabel,
    kStage,
    kWiden,
    kPromote,
    kAbort,
    kPlace,
    kAllot,
    kLimit,
    kRelease
  };

  std::string encode() const;
  // The whole record, or header, that makes the change under these conditions.
  std::string in_record(Conditions conditions) const;
  // Nothing if the bytes are malformed.
  static std::optional<LayoutChange> decode(std::string_view bytes);
  // Such as "host1 was labelled ring=canary", or "widened to 10%".
  std::string describe() const;
  bool ends_rollout() const { return kind == Kind::kPromote || kind == Kind::kAbort; }
  bool is_of_placement() const { return kind >= Kind::kPlace; }

  Kind kind = Kind::kLabel;
  std::string host = {};  // This and the next are for kLabel.
  std::vector<LabelChange> labels = {};
  Selector selector = {};  // for kStage, kWiden and kPlace
  // A step of a rollout has the revision that began it, and kRelease the position of its kLimit. So one that
  // comes late does nothing.
  std::uint64_t staged_at = 0;
  bool keeps_hosts = false;  // for kPlace: the table also stays where it was
  // kAllot gives as much of `wanted` as there is, or is refused for less than `least`. kLimit lowers the
  // ceiling to `least`, and kRelease gives back what is beyond both.
  Allotment least = {};
  Allotment wanted = {};
  std::uint32_t added = 0;  // kAllot also wants this many bytes more than the table has at that point
};

}  // namespace gracetree::classifier
