// examples/forward_packets.cpp against a running system, while examples/stream_changes.cpp replaces its
// rules.
#include "classifier/support.hpp"

namespace gracetree::classifier {
namespace {

class ForwardPackets : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(run("$gracetree up"), 0) << output(); }
  void TearDown() override { run("$gracetree down --erase"); }

  int run(const std::string& script) const {
    const std::string command =
        "cd " + folder_ / "" +
        " && export GRACETREE_CLUSTER=$PWD/cluster.toml gracetree=" GRACETREE_BINARY_DIR "/gracetree && (" +
        script + ") >output 2>&1";
    return WEXITSTATUS(std::system(command.c_str()));  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }
  std::string output() const { return read_file(folder_ / "output"); }

  const Folder folder_;
};

TEST_F(ForwardPackets, ChecksEveryAnswerWhileRulesChange) {
  ASSERT_EQ(run("$gracetree rules generate --count 3000 --seed 1 --actions | $gracetree rules load - && "
                "$gracetree rules generate --count 3000 --seed 1 --trace >trace"),
            0)
      << output();
  EXPECT_EQ(run(FORWARD_PACKETS " trace 3 1 & " STREAM_CHANGES " 3000 2000 1 && wait $!"), 0) << output();
  EXPECT_THAT(output(), testing::ContainsRegex("3 readers forwarded [1-9].*; 0 wrong answers"));
  EXPECT_EQ(run("$gracetree rules delete 7 && " FORWARD_PACKETS " trace 1 0.5"), 1) << output();
}

}  // namespace
}  // namespace gracetree::classifier
