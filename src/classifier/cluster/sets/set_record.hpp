// The log's records for address sets, and the part of a snapshot that has the sets.
#pragma once

#include <iosfwd>

#include "classifier/cluster/records/wire.hpp"
#include "gracetree/classifier/sets.hpp"

namespace gracetree::classifier {

// The numbers are stored.
enum class SetOperation : std::uint8_t {
  kEdit,
  kReplace,  // with the added prefixes
  kCreate,   // with those too, and perhaps a revision
  kSetQuota,
  kDelete,
  // The outcome of a deletion that has closed the set. Its `revision` is the position of that deletion, and
  // its `quota` the rule that names the set, or kNoUser.
  kEndDeletion,
};

// Each list is valid and in order, and no prefix is in both.
struct SetLists {
  Prefixes removed = {}, added = {};
};

// What a record starts with. A change that is too large for a record is a load, with this as its header and
// its lists as the file. Decoded text lies in the record.
struct SetHeader {
  SetOperation operation = SetOperation::kEdit;
  std::string_view name;
  std::string_view author = {};
  std::uint64_t session = 0;
  std::uint64_t room = 0;  // as in Conditions
  std::uint32_t id = 0;    // If not 0, the set must have it.
  // The set must be at it. For kCreate, the set begins at it.
  std::optional<std::uint64_t> revision = {};
  std::uint64_t quota = kNoQuota;  // for kCreate and kSetQuota

  bool operator==(const SetHeader&) const = default;
};

inline constexpr char kSetRecordFormat = 96;
inline bool is_set_record(std::string_view record) { return record.starts_with(kSetRecordFormat); }

void encode(Encoder& out, const SetHeader& header);
void encode(Encoder& out, const SetLists& lists);
// These two throw FormatError. The lists end the bytes.
SetHeader decode_set_header(Decoder& in);
SetLists decode_set_lists(Decoder& in);

// A rule as a verdict names it has its table's id in the high half, and its number in the low half.
inline constexpr std::uint64_t kNoUser = UINT64_MAX;
// The value of a deletion that has only closed its set.
inline constexpr std::uint64_t kDeletionIsPending = UINT64_MAX;

// A verdict names no later prefix of a list as the one that failed.
inline constexpr std::uint32_t kLastNamedEdit = (1 << 20) - 1;

// A change of a set that has taken effect. Its lists have only what it has altered.
struct SetEvent {
  const cluster::Record& record;
  const SetHeader& header;
  const SetLists& lists;
  std::uint64_t revision;
};
using SetObserver = std::function<void(const SetEvent&)>;

// A snapshot has this part only if the cluster has had a set.
struct SetsImage {
  struct Set {
    std::string name;
    std::uint32_t id = 0;
    std::uint64_t revision = 0;
    std::uint64_t quota = kNoQuota;
    std::string lists;  // an encoded SetLists, with the prefixes as added
    // As in StoredSet.
    std::uint64_t closed_at = 0;
    std::string closed_by = {};
    std::uint64_t last_user = 0;
  };

  void write(std::ostream& out) const;
  // Throws FormatError.
  static SetsImage read(std::istream& in);

  std::uint32_t last_id = 0;
  std::vector<Set> sets = {};  // in order of id
};

}  // namespace gracetree::classifier
