// A table with one writer, beside a model of it.
#pragma once

#include "classifier/support.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

class TableFixture : public testing::Test {
 protected:
  explicit TableFixture(const Options& options = small_options()) : domain_(Domain::anonymous(options)) {}

  void expect_model(Crowd& crowd) {
    const Guard guard(processor_);
    ASSERT_EQ(contents(table_), model_.rules);
    ASSERT_EQ(table_.totals().rules, model_.rules.size());
    std::vector<Packet> packets(100);
    std::ranges::generate(packets, [&] { return crowd.captured_packet(); });
    std::vector<const Rule*> answers(packets.size());
    table_.lookup(packets, answers);
    for (std::size_t i = 0; i < packets.size(); ++i)
      ASSERT_EQ(answers[i] != nullptr ? *answers[i] : Rule{}, model_.lookup(packets[i]));
  }

  void expect_no_leak() {
    ASSERT_EQ(processor_.barrier(), Status::ok);
    const Census census = domain_.census();
    EXPECT_EQ(census.live_blocks + census.draft_blocks, table_.summary().blocks);
  }

  Domain domain_;
  Processor processor_{domain_, "test"};
  Table table_ = Table::create(domain_);
  Writer writer_{table_, processor_};
  Model model_;
};

inline std::vector<Rule> copies_of(std::span<const Rule* const> found) {
  std::vector<Rule> rules;
  for (const Rule* rule : found) rules.push_back(*rule);
  return rules;
}

}  // namespace gracetree::classifier
