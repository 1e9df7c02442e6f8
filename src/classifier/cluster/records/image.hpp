// A whole table as bytes. Loads, snapshots and the table that a rollback returns to share the format.
//
// The rules lie in order of key, in blocks that can be decoded apart. Numbers are differences, and blocks
// end where their contents say. So a line added to a rule file changes one block and the header, although it
// renumbers every later rule, and members fetch only that part.
#pragma once

#include <functional>
#include <iosfwd>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/cluster/replica/block_sizes.hpp"
#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

struct ImageRule {
  RuleLine line;
  std::uint32_t bytes = kMinRuleBytes;  // with room for the details; see block_bytes()

  bool operator==(const ImageRule&) const = default;
};

// Gives a table's rules to a visitor, in order of key.
using RuleVisitor = std::function<void(const ImageRule&)>;
using RuleSource = std::function<void(const RuleVisitor&)>;

struct ImageHeader {
  Totals totals;                  // The mark is not stored.
  std::uint64_t last_switch = 0;  // the revision that a snapshot's last load or rollback gave
  std::optional<BlockSizes> sizes = {};
};

// These write `totals.rules` rules, which are valid and in order of key. `rule_at` is called on up to
// `threads` threads at once.
void write_image(std::ostream& out, const ImageHeader& header, const RuleSource& rules);
void write_image(std::ostream& out, const Totals& totals,
                 const std::function<ImageRule(std::uint64_t)>& rule_at, unsigned threads,
                 std::uint64_t last_switch = 0, const std::optional<BlockSizes>& sizes = {});

struct DueKey {
  Deadline due;
  RuleKey key;
  std::uint32_t bytes;  // of the rule's block

  auto operator<=>(const DueKey&) const = default;
};

// What the pieces of an image have noted. It is complete once all have been decoded.
struct ImageNotes {
  // Gives the rules their deadlines, and leaves out those that have expired.
  void take(std::vector<ImageRule>& rules);

  LogTime time = LogTime::min();
  std::mutex mutex;  // Guards the rest.
  NoteCounts counts;
  std::vector<RuleKey> counted;  // no more than kMaxCounters
  std::uint64_t expired_bytes = 0;
  AddressTerms address_terms;
  std::optional<std::vector<DueKey>> deadlines;  // only after ImageReader::gather_deadlines()
};

// A run of an image's blocks.
struct ImagePiece {
  struct Block {
    std::uint32_t rules = 0;
    std::uint32_t number_before = 0;
    std::uint32_t last_number = 0;
    std::string bytes;
  };
  std::vector<Block> blocks;
  Vocabulary vocabulary = Vocabulary::kDetails;
  std::shared_ptr<ImageNotes> notes = {};

  // The rules are valid and in order. Throws FormatError.
  std::vector<ImageRule> decode() const;
};

// The calls throw FormatError if the image is malformed, and Error if the stream fails.
class ImageReader {
 public:
  enum class Ending : std::uint8_t { kWithStream, kBeforeAnother };

  // Rules that have expired by `time` are left out, and `expires-in` counts from then.
  explicit ImageReader(std::istream& in, LogTime time = LogTime::min(), Ending ending = Ending::kWithStream);

  // As the header gives them. The reader checks the count of rules, and the caller their bytes.
  const Totals& totals() const { return totals_; }
  std::uint64_t last_switch() const { return last_switch_; }
  const std::optional<BlockSizes>& sizes() const { return sizes_; }
  const ImageNotes& notes() const { return *notes_; }
  // The first comes before any piece, and the second after all are decoded.
  void gather_deadlines() { notes_->deadlines.emplace(); }
  std::optional<std::vector<DueKey>> take_deadlines() { return std::exchange(notes_->deadlines, {}); }
  // About those of a table that is built from the image.
  BlockSizes built_sizes() const { return sizes_ ? sizes_->rebuilt() : BlockSizes::of(totals_); }
  // About a millisecond's work to decode. It has no blocks at the end.
  ImagePiece next();

 private:
  BlockSizes read_sizes();
  std::string read(std::size_t bytes);
  std::uint64_t number(std::uint64_t limit);

  std::istream& in_;
  const Ending ending_;
  const std::shared_ptr<ImageNotes> notes_ = std::make_shared<ImageNotes>();
  Vocabulary vocabulary_ = Vocabulary::kFiveTuples;
  Totals totals_;
  std::uint64_t last_switch_ = 0;
  std::optional<BlockSizes> sizes_;
  std::uint64_t rules_read_ = 0;
  std::uint32_t last_number_ = 0;
};

}  // namespace gracetree::classifier
