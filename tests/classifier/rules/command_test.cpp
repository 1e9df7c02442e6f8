// `gracetree rules` against a running system of one host.
#include "../support.hpp"
#include "gracetree/classifier/cluster.h"

extern "C" int run_c_calls(const char* cluster_file, const char* rule_file);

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
  // The lines of a list between its first and its last.
  std::string rules() const {
    const std::string list = run("rules list");
    const std::string first = std::string(kListBegins) + "\n";
    const std::string last = std::string(kListEnds) + "\n";
    if (!list.starts_with(first) || !list.ends_with(last)) return "not a list: " + list;
    return list.substr(first.size(), list.size() - first.size() - last.size());
  }
  std::string lookup(int port) const {
    return run("rules lookup 10.1.2.3 192.0.2.1 5000 " + std::to_string(port) + " 6");
  }

  const Folder folder_;
};

TEST_F(RulesCommand, LoadsInsertsReplacesAndDeletes) {
  EXPECT_EQ(lookup(80), "0\n");
  EXPECT_THAT(run("rules load --step 10 " + folder_.write("r", kWeb + "\n" + kAny)),
              StartsWith("loaded 2 rules: accepted"));
  EXPECT_EQ(lookup(80) + lookup(25), "10\n20\n");
  EXPECT_THAT(run("rules insert 15 '" + kMail + "' --action 3 --wait"),
              StartsWith("inserted rule 15: in force"));
  EXPECT_THAT(run("rules replace 15 --action 4"), StartsWith("replaced rule 15"));
  EXPECT_EQ(run("rules lookup -v 10.1.2.3 1 1 25 6"), "15 " + kMail + " action 4 version 2\n");
  EXPECT_THAT(run("rules replace 10 " + kMail), StartsWith("replaced rule 10"));
  EXPECT_EQ(lookup(80) + lookup(25), "20\n10\n");
  EXPECT_THAT(run("rules delete 10"), StartsWith("deleted rule 10"));
  EXPECT_EQ(rules(), "15 " + kMail + " action 4 version 2\n20 " + kAny + " action 0 version 1\n");
  EXPECT_THAT(run("rules load --dry-run " + folder_ / "r"),
              HasSubstr("over revision 5: 1 inserted, 1 deleted, 0 with another action, 1 renumbered"));
  EXPECT_EQ(run("rules revision"), "5\n");
  EXPECT_THAT(run("status"), testing::ContainsRegex("2 at revision 5, in .* of 3.0 GiB"));
  const std::string metrics = run("metrics");
  for (const char* line : {"table_rules 2\n", "table_revision 5\n", "table_room_bytes 3"})
    EXPECT_THAT(metrics, HasSubstr(line));
}

TEST_F(RulesCommand, ATypedPacketsFlagsCountOrAreRefused) {
  run("rules insert 3 " + kWeb + " 0x1000/0x1000");
  run("rules insert 4 @0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x01/0xFF 0x0303/0xFFFF");
  const std::string web = "rules lookup 10.1.2.3 192.0.2.1 5000 80 6 ";
  EXPECT_THAT(run(web + "0x02"), testing::AllOf(StartsWith("exit 2"), HasSubstr("tcp-flags")));
  EXPECT_EQ(run(web) + run(web + "tcp-flags syn") + run(web + "tcp-flags 0x12"), "3\n0\n3\n");
  EXPECT_EQ(run("rules lookup icmp-type 3 icmp-code 3") + run("rules lookup icmp-type 3 icmp-code 4"),
            "4\n0\n");
}

TEST_F(RulesCommand, ListsWithNowhereToWriteItsMessages) {
  run("rules insert 3 " + kWeb);
  const std::string list = run("rules list");
  for (const char* nowhere : {" 2>&-", " 2>/dev/full", " <&- 2>&-"}) {
    const std::string command = GRACETREE_BINARY_DIR "/gracetree rules list --local --cluster " +
                                folder_ / "cluster.toml" + " >" + folder_ / "list" + nowhere;
    EXPECT_EQ(std::system(command.c_str()), 0) << nowhere;
    EXPECT_EQ(read_file(folder_ / "list"), list) << nowhere;
  }
}

TEST_F(RulesCommand, RulesInWordsOutlastEditsAListAndARestart) {
  const std::string wide = "dst 2001:db8::/48 proto udp sport 53,123 dport not 80,443 length 400-1500";
  const std::string packet = "rules lookup dst 2001:db8::7 proto udp sport 123 dport 9 length ";
  EXPECT_THAT(run("rules insert 7 " + wide + " comment 'a \"b\" #1' action 5"), StartsWith("inserted"));
  run("rules insert 8 src 10.0.0.0/8 proto tcp dport 80");
  run("rules replace 7 --action 6");
  run("rules replace 8 comment web");
  const std::string expected = "7 " + wide + " action 6 version 2 comment \"a \\\"b\\\" #1\"\n8 " + kWeb +
                               " action 0 version 2 comment \"web\"\n";
  EXPECT_EQ(rules(), expected);
  EXPECT_THAT(run("rules delete 7 " + wide), StartsWith("deleted"));
  run("rules load " + folder_.write("r", expected));
  run("down --drop-replicas");
  run("up");
  EXPECT_EQ(rules(), expected);
  EXPECT_EQ(run(packet + "400") + run(packet + "399"), "7\n0\n");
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
      {"replace 1 " + kWeb + " 7", "write `--action 7`"},
      {"replace 1 --action=-0", "neither a decimal number"},
      {"rollback --if-revision=-1", "neither a decimal number"},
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

TEST_F(RulesCommand, WhatDoesNotFitIsRefusedAndTheAgentsGoOn) {
  run("rules insert 1 " + kWeb);
  const std::string file = folder_.write("r", run("rules generate --count 5000"));
  EXPECT_THAT(run("rules load --rule-bytes 1048576 " + file),
              testing::AllOf(StartsWith("exit 2"), HasSubstr("heap_bytes")));
  EXPECT_THAT(run("rules load --if-revision 0 " + file),
              testing::AllOf(StartsWith("exit 1"), HasSubstr("at revision 1")));
  EXPECT_EQ(lookup(80), "1\n");
  EXPECT_THAT(run("rules load --if-revision 1 " + file), HasSubstr("revision 2"));
}

TEST_F(RulesCommand, ApplyGivesEachChangeItsVerdictInOrder) {
  const std::string edits =
      "insert 1 " + kWeb + "\n# a remark\nreplace 2 action 1\n" +      //
      "begin\ninsert 2 " + kMail + "\nreplace 2 action 5\ncommit\n" +  //
      "begin\ndelete 1\ndelete 1\ncommit\n" +                          //
      "begn\ndelete 1\ncommit\nnonsense\ndelete 1\nbegin\nreplace 1 action 3\ncommit\nbegin\ndelete 2\n";
  const Ran ran = run_gracetree(folder_, "rules apply - --wait --cluster " + folder_ / "cluster.toml" + " <" +
                                             folder_.write("e", edits));
  EXPECT_EQ(ran.code, 1);
  EXPECT_THAT(ran.out,
              testing::MatchesRegex(
                  "ok 1\nrefused there is no such rule\nok 2\nrefused edit 2: there is no such rule\n"
                  "refused line 12: [^\n]*\nrefused line 15: [^\n]*\nrefused line 15: [^\n]*\nok 3\nrefused "
                  "line 20: begin has no commit\n"));
  EXPECT_EQ(rules(), "1 " + kWeb + " action 3 version 2\n2 " + kMail + " action 5 version 2\n");

  std::string many, verdicts;
  for (int change = 0; change < 50'000; ++change) {
    many += "replace 1 action " + std::to_string(change) + "\n";
    verdicts += "ok " + std::to_string(change + 4) + "\n";
  }
  EXPECT_TRUE(run("rules apply " + folder_.write("e", many)) == verdicts);
  EXPECT_THAT(run("rules list"), HasSubstr("action 49999 version 50002"));
}

TEST_F(RulesCommand, AListIsAWholeBackup) {
  run("rules apply " + folder_.write("e", "insert 7 " + kWeb + " 0x1000/0x1000 action 4\ninsert 7 " + kAny +
                                              "\nreplace 7 " + kAny + " action 9"));
  const std::string listed = run("rules list");
  EXPECT_EQ(rules(), "7 " + kWeb + " 0x1000/0x1000 action 4 version 1\n7 " + kAny + " action 9 version 2\n");
  EXPECT_THAT(run("rules load --allow-empty " + folder_.write("r", "")), StartsWith("loaded 0 rules"));
  EXPECT_EQ(rules(), "");
  run("rules load " + folder_.write("backup", listed));
  EXPECT_EQ(run("rules list --local"), listed);
  EXPECT_EQ(run("rules list"), listed);
}

TEST_F(RulesCommand, ARollbackUndoesTheLastLoadEvenAfterARestart) {
  EXPECT_THAT(run("rules rollback"), StartsWith("exit 1"));
  run("rules load " + folder_.write("r", kWeb + "\n" + kAny));
  run("rules replace 2 --action 7");
  const std::string before = run("rules list");
  run("rules load " + folder_.write("r", kMail + "\n" + kWeb + "\n" + kAny));
  EXPECT_THAT(run("rules list"), HasSubstr("3 " + kAny + " action 7"));
  run("rules delete 1");
  run("rules delete 2");
  run("down");
  run("up");
  EXPECT_THAT(run("rules rollback --wait"),
              testing::AllOf(HasSubstr("discarding 2 later edits"), HasSubstr("revision 6")));
  EXPECT_EQ(run("rules list"), before);
  EXPECT_THAT(run("rules rollback"), HasSubstr("revision 7"));
  EXPECT_EQ(run("rules list"), before);
}

TEST_F(RulesCommand, TheCCallsMakeTheSameChanges) {
  EXPECT_EQ(run_c_calls((folder_ / "cluster.toml").c_str(), folder_.write("r", kWeb).c_str()), 0);
  EXPECT_EQ(rules(), "5 " + kAny + " action 7 version 1\n");
}

TEST_F(RulesCommand, OneChangeHoldsAHundredThousandEdits) {
  constexpr std::uint32_t kMost = 100'000;
  std::string text = "begin\n";
  std::vector<gracetree_rule_edit> erasures;
  for (std::uint32_t number = 1; number <= kMost; ++number) {
    text += "insert " + std::to_string(number) + " sport " + std::to_string(number / 1000);
    text += " dport " + std::to_string(number % 1000) + " action 1\n";
    erasures.push_back({.operation = GRACETREE_ERASE, .number = number});
  }
  EXPECT_EQ(run("rules apply --timeout 120 " + folder_.write("e", text + "commit\n")), "ok 1\n");
  EXPECT_EQ(run("rules lookup 10.1.2.3 192.0.2.1 100 0 6"), "100000\n");

  gracetree_rules* const client =
      gracetree_rules_connect((folder_ / "cluster.toml").c_str(), nullptr, 120'000);
  ASSERT_NE(client, nullptr);
  erasures.push_back(erasures.front());
  EXPECT_EQ(gracetree_rules_change(client, erasures.data(), kMost + 1, nullptr).rejection,
            GRACETREE_REJECTED_MALFORMED);
  EXPECT_EQ(gracetree_rules_change(client, erasures.data(), kMost, nullptr).revision, 2U);
  gracetree_rules_close(client);
  EXPECT_EQ(rules(), "");
}

TEST_F(RulesCommand, AGeneratedFileAnswersItsTrace) {
  const std::string file = folder_.write("r", run("rules generate --count 9001 --seed 3"));
  EXPECT_THAT(run("rules load --wait " + file), StartsWith("loaded 9001 rules: in force"));
  std::string expected;
  for (int number = 1; number <= 9001; ++number) expected += std::to_string(number) + "\n";
  EXPECT_TRUE(run("rules lookup " +
                  folder_.write("t", run("rules generate --count 9001 --seed 3 --trace"))) == expected);
}

}  // namespace
}  // namespace gracetree::classifier
