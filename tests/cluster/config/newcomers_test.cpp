// The list that `host add --from` reads, and what adding and removing do to a cluster file.
#include "cluster/config/newcomers.hpp"

#include <random>

#include "cluster/config/host_list.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/io/files.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;
using testing::ThrowsMessage;

TEST(Newcomers, ACarriageReturnEndsALineOnlyInTextWithNoLineFeed) {
  EXPECT_EQ(parse_newcomers("a 10.0.0.1\rb 10.0.0.2\r").size(), 2);
  EXPECT_EQ(parse_newcomers("a 10.0.0.1\r # from a list\r\r\n").size(), 1);
  for (const char* text : {"a 10.0.0.1\r 7000 west\n", "a 10.0.0.1\r 7000 west", "a x # c\xC2\x85 b y\n"})
    EXPECT_THROW(parse_newcomers(text), Error) << text;
}

TEST(Newcomers, AreReadAsPeopleSaveThem) {
  const auto hosts =
      parse_newcomers("\xEF\xBB\xBF# new\r\na 10.0.0.1\r\n\r\nb\tb.example 99 # rack 2\r\nc ::1 7 west");
  ASSERT_EQ(hosts.size(), 3U);
  EXPECT_EQ(hosts[0].address, "10.0.0.1");
  EXPECT_EQ(hosts[1].port, 99);
  EXPECT_EQ(hosts[2].site, "west");
  for (const char* bad : {"b", "b x 65536", "b x 0", "b x 1 west more", "../b x", "b x:80", "b,x,1"})
    EXPECT_THAT([&] { parse_newcomers(std::string("a x\n") + bad); },
                ThrowsMessage<Error>(HasSubstr("line 2")));
}

TEST(Newcomers, AnyTextGivesSoundHostsOrAnError) {
  constexpr std::string_view kAlphabet = "aab19.:-  \n\r#/\"\xFF";
  std::mt19937 random(3);
  int accepted = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string text(random() % 16, '\0');
    for (char& each : text) each = kAlphabet[random() % kAlphabet.size()];
    try {
      for (const Member& host : parse_newcomers(text)) ASSERT_TRUE(is_plain_name(host.name));
      ++accepted;
    } catch (const Error&) {
      continue;
    }
  }
  EXPECT_GT(accepted, 100);
}

TEST(HostList, KeepsEveryOtherIdAndTheOperatorsText) {
  const ScratchFolder folder;
  const auto file = folder.path() / "cluster.toml";
  Config::loopback(5, folder.path()).save(file);
  std::string text;
  for (const char each : read_file(file)) text += each == '\n' ? "\r\n" : std::string(1, each);
  replace_file(file, text + "# the end");
  const Member added{.name = "new", .port = 9, .domain = "new", .id = 100'000};
  edit_hosts(file, std::array<std::string, 3>{"host0", "host2", "host3"}, std::array{added});
  EXPECT_THAT(read_file(file), HasSubstr("# the end"));
  replace_file(file, read_file(file) + table_of({.name = "by-hand", .port = 10, .domain = "by-hand"}));
  EXPECT_THAT(Config::load(file).ids(), ElementsAre(0, 1, 2, 4, 7, 100'000, 8));

  const auto before = read_file(file);
  const Member rival{.name = "rival", .port = 9, .domain = "rival", .id = 100'001};
  EXPECT_THROW(edit_hosts(file, {}, std::array{rival}), Error);
  EXPECT_EQ(read_file(file), before);
}

}  // namespace
}  // namespace gracetree::cluster
