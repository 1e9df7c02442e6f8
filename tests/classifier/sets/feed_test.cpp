// Entries, feeds, and the terms of rules that name sets.
#include <fmt/format.h>
#include <sys/mman.h>

#include "classifier/sets/leaves.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;

template <typename Read>
auto from_file(std::string_view text, Read read) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(fdopen(memfd_create("feed", 0), "w"),
                                                             std::fclose);
  std::fwrite(text.data(), 1, text.size(), file.get());
  std::fflush(file.get());
  return read(fmt::format("/proc/self/fd/{}", fileno(file.get())));
}

Prefixes feed(std::string_view text) {
  return from_file(text, [](const std::string& path) { return read_feed(path); });
}

template <typename Work>
void expect_refusal(Work work, std::string_view words) {
  try {
    work();
    ADD_FAILURE() << "accepted, where the error should say: " << words;
  } catch (const InputError& error) {
    EXPECT_TRUE(std::string_view(error.what()).find(words) != std::string_view::npos) << error.what();
  }
}

TEST(Feeds, AreReadAsTheyArePublished) {
  const Prefixes wanted =
      entries({"192.0.2.0/24", "192.0.2.7", "198.51.100.0/25", "198.51.100.128", "2001:db8::/32"});
  const std::vector<std::string> lines = {"\xEF\xBB\xBF; A list of the year 2027",
                                          "#",
                                          "",
                                          "192.0.2.0/24 ; SBL1",
                                          "\t192.000.002.007\t# padded",
                                          "192.0.2.7/32",
                                          "198.51.100.0 - 198.51.100.128",
                                          "2001:DB8::/32;case"};
  for (const std::string_view end : {"\n", "\r\n", "\r", "\r\r\n"}) {
    EXPECT_EQ(feed(fmt::format("{}", fmt::join(lines, end))), wanted);
    EXPECT_EQ(feed(fmt::format("{}{}", fmt::join(lines, end), end)), wanted);
  }
  EXPECT_EQ(feed("; nothing today\n"), Prefixes{});
  EXPECT_EQ(entries({"0.0.0.0-255.255.255.255", "::-ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"}),
            entries({"0.0.0.0/0", "::/0"}));
}

TEST(Feeds, WhatIsNoListIsRefusedByNameAndLine) {
  std::string many_after_a_line_feed = "1.0.0.1\n";
  while (many_after_a_line_feed.size() < 3'000'000) many_after_a_line_feed += "1.0.0.2\r";
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {R"({"cidr":"192.0.2.0/24"})", "1: this is JSON"},
           {"\n [\"" + std::string(100'000, 'x'), "2: this is JSON"},
           {"<!DOCTYPE html>\n<html>", "1: this is HTML"},
           {"1.0.0.1\n# note\n1.0.0.256\n", ":3: \"1.0.0.256\" is not an address"},
           {"1.0.0.1 1.0.0.2", "second column"},
           {"1.0.0.1,1.0.0.2", "second column"},
           {"1.0.0.1;1.0.0.2", "would be taken for a remark"},
           {"1.0.0.1:80", "is not an address"},
           {"1.0.0", "is not an address"},
           {"0x1.0.0.1", "is not an address"},
           {"fe80::1%eth0", "is not an address"},
           {"1.0.0.1/2", "write 0.0.0.0/2"},
           {"1.0.0.0/", "the length"},
           {"1.0.0.0/33", "from 0 to 32"},
           {"1.0.0.9-1.0.0.1", "backwards"},
           {"1.0.0.1-::1", "mixes"},
           {"1\0.\0"s, "NUL"},
           {"\x1F\x8B..", "compressed"},
           {std::string(kSetBegins) + "\n1.0.0.1\n", "cut short"},
           {many_after_a_line_feed, "carriage return"}})
    expect_refusal([&, &text = text] { feed(text); }, words);
}

TEST(Feeds, ARangeBecomesTheFewestPrefixesThatMakeItUp) {
  Clusters clusters(3);
  for (int round = 0; round < 3000; ++round) {
    const Family family = clusters.family();
    const std::uint8_t bits = family == Family::kIpv4 ? 32 : 128;
    const auto [first, last] = std::minmax({clusters.address(family), clusters.address(family)});
    const Prefixes parts =
        entries({format_prefix({family, first, bits}) + "-" + format_prefix({family, last, bits})});
    sets::Bits next = sets::bits_of(first);
    for (const IpPrefix* before = nullptr; const IpPrefix& part : parts) {
      ASSERT_TRUE(part.valid() && sets::bits_of(part.address) == next);
      ASSERT_FALSE(before != nullptr && before->length == part.length &&
                   part.address.first_bits(part.length - 1U) == before->address);
      next += sets::Bits{1} << (128 - part.length);
      before = &part;
    }
    ASSERT_TRUE(next == sets::bits_of(last) + (sets::Bits{1} << (128 - bits)));
  }
}

TEST(Feeds, AnyTextIsRefusedOrReadsBackAsItIsPrinted) {
  Crowd crowd(4);
  const std::vector<std::string> pieces = {"1",  "0",  "255", "256", ".", ":", "::",  "/",    "-", " ",
                                           "\t", "\n", "\r",  "#",   ";", "f", "\0"s, "\xFF", "[", "<"};
  int accepted = 0;
  for (int round = 0; round < 10'000; ++round) {
    std::string text = "10.0.0.0/8 ; a\n1.2.3.4-1.2.4.0\n2001:db8::/48\n::ffff:1.2.3.4\n";
    for (std::uint32_t left = 1 + crowd.below(3); left > 0; --left)
      text.replace(crowd.below(text.size()), crowd.below(3), pieces[crowd.below(pieces.size())]);
    try {
      const Prefixes read = feed(text);
      std::string printed;
      for (const IpPrefix& prefix : read) printed += format_prefix(prefix) + '\n';
      ASSERT_TRUE(std::ranges::all_of(read, &IpPrefix::valid));
      ASSERT_EQ(feed(printed), read);
      ++accepted;
    } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): that is the refusal
    }
  }
  EXPECT_GT(accepted, 500);
}

TEST(SetTerms, AreWrittenAsTheyAreRead) {
  for (const std::string& text : {"1 src @a"s, "1 ipv6 src not @a.b-c_d dst @A proto tcp dport 22,80"s,
                                  "1 src not 10.0.0.0/8 dst @a"s, "1 src @a dst not 2001:db8::1/128"s,
                                  "1 src @" + std::string(63, 'x') + " dst @" + std::string(63, 'y')}) {
    const RuleLine line = parse_rule_line(text);
    EXPECT_EQ(format_rule_line(line), text);
    std::vector<RuleEdit> decoded;
    ASSERT_TRUE(decode_change(encode_change({}, std::vector{parse_edit("insert " + text)}), decoded));
    EXPECT_TRUE(decoded.at(0).match == line.key.match && decoded.at(0).details == line.details);
  }
  std::set<Match> names;
  for (const char* text : {"src @a", "src not @a", "dst @a", "src @b", "ipv4 src @a", "src 1.0.0.0/8",
                           "src not 1.0.0.0/8", "any"})
    EXPECT_TRUE(names.insert(parse_rule_line(text).key.match).second) << text;
}

TEST(SetTerms, MistakesAreNamed) {
  for (const auto& [text, words] :
       std::vector<std::pair<std::string, std::string>>{{"src @", "names no set"},
                                                        {"src @a,@b", "one prefix or one set"},
                                                        {"src 1.0.0.0/8,@b", "one prefix or one set"},
                                                        {"src @" + std::string(64, 'x'), "names no set"},
                                                        {"src not", "ends before"},
                                                        {"src not 0.0.0.0/0", "leaves no address"},
                                                        {"src @a src @b", "twice"}})
    expect_refusal([&, &text = text] { parse_rule_line(text); }, words);
  for (const char* list : {"192.0.2.0/24\n", "192.0.2.1\n", "; list\n192.0.2.0/24 ; x\n",
                           "2001:db8::/32 ; x\n", "1.0.0.1-1.0.0.9\n"})
    expect_refusal([&] { from_file(list, [](const std::string& path) { return read_rule_file(path); }); },
                   "sets sync");
}

TEST(SetTerms, ATableOfYourOwnTakesNoRuleWithASet) {
  const Domain domain = small_domain();
  const Table table = Table::create(domain);
  Processor self(domain, "writer");
  const auto insert = [&](const char* text) {
    const RuleLine line = parse_rule_line(text);
    return Writer(table, self).apply({.key = line.key, .details = line.details}).status;
  };
  EXPECT_EQ(insert("1 src @a"), Status::invalid);
  ASSERT_EQ(insert("2 src not 10.0.0.0/8"), Status::ok);
  const Guard section(self);
  EXPECT_TRUE(table.lookup(Packet{10 << 24}) == nullptr && table.lookup(Packet{11 << 24}) != nullptr);
}

}  // namespace
}  // namespace gracetree::classifier
