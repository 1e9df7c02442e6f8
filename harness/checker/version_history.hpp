// The life of every version of every rule, from the event log: who could see it, and how often it was freed.
//
// Memory is bounded by the table: it holds the live version of each replaced rule, the retired versions that
// await their free, and the freed ones that unjudged sections may still name.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "horizon.hpp"
#include "input.hpp"
#include "tag_table.hpp"
#include "verdict.hpp"

namespace checker {

struct Version {
  Rule rule = 0;
  std::uint32_t answer = 0;
  Time born = 0;           // its replacement began, so no earlier section can have seen it
  Time retiring = kNever;  // the replacement that unlinked it began
  Time unlinked = kNever;  // that replacement returned, so no later section can see it
  Time freed = kNever;
  bool published = false;  // false while nothing shows that its replacement took effect
  bool refused = false;
};

class VersionHistory {
 public:
  VersionHistory(const Input& input, Verdict& verdict);

  const Horizon& horizon() const { return horizon_; }
  /// When the table's last list began. No section may be older.
  Time restored_at() const { return restored_at_; }
  /// Takes the next event of the log.
  void apply(StreamId stream, const Event& event);
  /// The process that owned these streams has died. Call end_stream for each afterwards.
  void killed(std::span<const StreamId> streams);
  void end_stream(StreamId stream);
  /// Drops the versions freed before `time`.
  void forget_before(Time time);
  /// Settles the accounts at the end of the run.
  void close();

  /// Whether `tag` is the original of a rule that no event has named.
  bool untouched(Tag tag) const {
    const Tag rule = tag ^ kOriginalBit;
    return rule < rules_ && (touched_[rule / 64] >> rule % 64 & 1) == 0;
  }
  Version* find(Tag tag) const { return versions_.find(tag); }
  /// Fetches what untouched() or find() will read first. The choice takes no branch, as it is unpredictable.
  void prefetch(Tag tag) const {
    const Tag rule = tag ^ kOriginalBit;
    __builtin_prefetch(&touched_[rule < rules_ ? rule / 64 : 0]);
    versions_.prefetch(rule < rules_ ? 0 : tag);
  }

 private:
  struct Attempt {
    Rule rule = 0;
    Tag tag = 0;
    Time began = 0;
  };
  struct Author {
    Attempt attempt;              // its tag is 0 outside a replacement
    std::vector<Tag> last_frees;  // oldest first
  };
  struct Expiry {
    Time time;
    Tag tag;
  };

  Time now() const { return horizon_.now(); }
  void touch(Rule rule) { touched_[rule / 64] |= std::uint64_t{1} << rule % 64; }
  Version* named(Tag tag);
  bool create(const Event& event, bool published);
  Attempt end_attempt(StreamId stream);
  void restore_begins();
  void replace_begins(StreamId stream, const Event& event);
  void replace_done(StreamId stream, Tag retired);
  void replace_refused(StreamId stream);
  void freed(StreamId stream, Tag tag);
  void still_live(Tag tag);
  void settle_open_attempts();
  void lost(Rule rule, Time retired);
  void settle_repeats();

  Verdict& verdict_;
  std::uint64_t rules_;
  std::uint64_t frees_in_flight_;
  Horizon horizon_;
  bool in_use_ = false;  // a version has been read, replaced or freed
  Time restored_at_ = 0;
  HugeArray<std::uint64_t> touched_;  // a bit for each rule
  TagTable<Version> versions_;
  std::vector<Author> authors_;
  std::unordered_multimap<Rule, Attempt> open_attempts_;  // those of dead writers stay to the end
  std::deque<Expiry> expiries_;
  std::unordered_map<Tag, std::uint64_t> extra_frees_;
  std::unordered_map<Tag, std::uint64_t> last_frees_of_killed_;
};

}  // namespace checker
