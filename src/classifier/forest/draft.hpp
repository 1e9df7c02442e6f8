// A forest in the making: a private copy of a table's rules, and then the plans of its trees.
#pragma once

#include <map>

#include "classifier/forest/forest.hpp"
#include "classifier/forest/plan.hpp"
#include "classifier/forest/scratch.hpp"

namespace gracetree::classifier {

class ForestDraft {
 public:
  // The forest may take `most_bytes`. Any call throws std::bad_alloc at the limit of scratch.hpp.
  ForestDraft(const Index& index, const Division& division, std::uint64_t most_bytes)
      : most_bytes_(most_bytes),
        index_id_(index.id()),
        division_(division),
        cells_(division.sieve().cells()) {}

  std::uint64_t index_id() const { return index_id_; }
  bool is_divided() const { return !division_.hashed().empty(); }

  // Copies the rules of one of `parts` of the index. The parts come in order, each in a read section. False
  // once the forest is sure to be too large.
  bool copy_part(const Index& index, unsigned part, unsigned parts);
  // The same for a whole index that nobody changes. No update() may follow.
  bool copy_all(const Index& index, std::uint64_t rules, unsigned threads);
  // If the work is ended, the draft is of no use.
  // write() uses as many threads.
  void plan(const KeepGoing& keep_going, unsigned threads = 1);
  // The size of the forest's block, with room for edits.
  std::uint64_t capacity(std::uint64_t changes_while_planning, bool may_be_tiny) const;
  // The forest is marked as lost, and has no log.
  Forest& write(std::byte* block, std::uint64_t capacity);
  // Gives the written forest the rule that the slot has now, in place of any that was copied from there.
  // False if the forest is full or overworked. The caller is in a read section.
  bool update(Forest& forest, const Index& index, SlotPosition position);

 private:
  template <std::size_t kWords>
  struct Family {
    Scratch<Entry<kWords>> copied;  // by position
    Scratch<Entry<kWords>> by_score;
    std::vector<TreePlan<kWords>> plans;
    std::multimap<SlotPosition, Entry<kWords>> added;
  };

  // The rules that name sets, by their places in keys_.
  using SetTerms = std::vector<std::pair<std::size_t, std::array<SetSigns::Term, 2>>>;

  static void note_terms(const StoredRule& version, std::size_t place, SetTerms& terms);
  void give_signs_to_sets();
  bool may_fit(std::array<std::size_t, 2> entries) const;
  bool sift(const Index& index, Ref held);
  void copy(const Index& index, const IndexEntry& indexed);

  template <typename Work>
  void for_each_family(Work work) {
    std::apply([&](auto&... family) { (work(family), ...); }, families_);
  }
  template <std::size_t kWords>
  Family<kWords>& family_of(const Entry<kWords>& /*entry*/) {
    return std::get<Family<kWords>>(families_);
  }

  const std::uint64_t most_bytes_;
  const std::uint64_t index_id_;
  const Division division_;
  std::vector<PrefixSieve::Cell> cells_;
  Scoring scoring_;
  SetTerms set_terms_;
  std::optional<SetSigns> set_signs_;
  unsigned threads_ = 1;
  bool takes_updates_ = true;
  Scratch<RuleKey> keys_;  // until plan(), a copied entry's score is its rule's place here
  std::tuple<Family<kIpv4Words>, Family<kIpv6Words>> families_;
  std::uint64_t rules_ = 0, bytes_ = sizeof(Forest) + cells_.size();
};

}  // namespace gracetree::classifier
