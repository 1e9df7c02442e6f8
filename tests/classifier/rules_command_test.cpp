// `gracetree rules` against a running system of one host.
#include "gracetree/cluster_config.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

const std::string kWeb = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF";
const std::string kMail = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 25 : 25 0x06/0xFF";
const std::string kAny = "@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00";

class RulesCommand : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(run("up"), testing::Not(StartsWith("exit"))); }
  void TearDown() override { run("down --erase"); }

  // The output, or the exit code and the error.
  std::string run(const std::string& words) const {
    const Ran ran = run_gracetree(folder_, words + " --cluster " + folder_ / "cluster.toml");
    return ran.code == 0 ? ran.out : "exit " + std::to_string(ran.code) + ": " + ran.err;
  }
  std::string lookup(int port) const {
    return run("rules lookup 10.1.2.3 192.0.2.1 5000 " + std::to_string(port) + " 6");
  }

  const Folder folder_;
};

TEST_F(RulesCommand, LoadsInsertsReplacesAndDeletes) {
  EXPECT_EQ(lookup(80), "0\n");
  EXPECT_THAT(run("rules load --step 10 " + folder_.write("r", kWeb + "\n" + kAny)),
              StartsWith("loaded 2 rules (2 inserted, 0 deleted): accepted"));
  EXPECT_EQ(lookup(80) + lookup(25), "10\n20\n");
  EXPECT_THAT(run("rules insert 15 '" + kMail + "' --action 3 --wait"),
              StartsWith("inserted rule 15: in force"));
  EXPECT_THAT(run("rules replace 15 --action 4"), StartsWith("replaced rule 15"));
  EXPECT_EQ(run("rules lookup -v 10.1.2.3 1 1 25 6"), "15 " + kMail + " action 4 version 2\n");
  EXPECT_THAT(run("rules replace 10 " + kMail), StartsWith("replaced rule 10"));
  EXPECT_EQ(lookup(80) + lookup(25), "20\n10\n");
  EXPECT_THAT(run("rules delete 10"), StartsWith("deleted rule 10"));
  EXPECT_EQ(run("rules list"), "15 " + kMail + " action 4 version 2\n20 " + kAny + " action 0 version 1\n");
  EXPECT_THAT(run("rules load --step 10 " + folder_ / "r"), HasSubstr("(1 inserted, 1 deleted)"));
}

TEST_F(RulesCommand, MistakesAreNamedAndChangeNothing) {
  run("rules insert 1 " + kWeb);
  const std::string before = run("rules list");
  const std::pair<std::string, std::string> cases[] = {
      {"insert 1 " + kWeb, "already has this rule"},
      {"insert 2 @10.0.0.0/40", "prefix length"},
      {"insert 0 " + kWeb, "NUMBER"},
      {"replace 2 --action 1", "there is no rule 2"},
      {"replace 1", "--action"},
      {"delete 1 " + kMail, "no rule 1 with that match"},
      {"load " + folder_.write("bad", kAny + "\nnonsense"), "bad:2: "},
      {"load " + folder_.write("empty", ""), "no rules"},
      {"lookup 1 2 3", "ends before the destination port"},
  };
  for (const auto& [words, cause] : cases) {
    EXPECT_THAT(run("rules " + words), testing::AllOf(StartsWith("exit 2"), HasSubstr(cause)));
  }
  EXPECT_EQ(run("rules list"), before);
}

TEST_F(RulesCommand, ALoadOfManyRecordsAnswersLikeTheFile) {
  const Generator generator({1, 3 * 3000});
  std::string rules, trace, expected;
  for (std::uint32_t index = 0; index < generator.size(); ++index) {
    const Packet p = generator.packet(index);
    rules += format_match(generator.key(index).match) + "\n";
    for (const std::uint32_t field : std::array<std::uint32_t, 5>{p.source, p.destination, p.source_port,
                                                                  p.destination_port, p.protocol}) {
      trace += std::to_string(field) + " ";
    }
    trace += "\n";
    expected += std::to_string(Generator::number(index)) + "\n";
  }
  EXPECT_THAT(run("rules load --wait " + folder_.write("r", rules)), HasSubstr("in force"));
  EXPECT_TRUE(run("rules lookup " + folder_.write("t", trace)) == expected);
}

}  // namespace
}  // namespace gracetree::classifier
