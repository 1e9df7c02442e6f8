// Logs and checkpoints outlive releases, so these bytes must always mean the same.
#include <set>

#include "classifier/cluster/records/legacy.hpp"
#include "member.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

constexpr Match kWeb{0x0A00'0000, 0, {}, {80, 80}, 8, 0, 6, 0xFF};
const std::string kWebBytes = "\x83\x01\x08\x0A\x00\x50"s;

std::vector<ImageRule> decode_image(const std::string& bytes) {
  std::istringstream in(bytes);
  ImageReader reader(in);
  std::vector<ImageRule> rules;
  for (ImagePiece piece; !(piece = reader.next()).blocks.empty();)
    std::ranges::copy(piece.decode(), std::back_inserter(rules));
  return rules;
}

TEST(Codec, TheRecordFormatIsFixed) {
  const std::vector<RuleEdit> edits = {
      {Operation::kInsert, 300, kWeb, 7, 2, 256}, {.number = 5, .action = 1}, {Operation::kErase, 6}};
  const Conditions conditions{9, 3 * kRoomUnit};
  const std::string record = "\x0F\x09\x03\x3D\xAC\x02"s + kWebBytes + "\x07\x02\x80\x02\x08\x05\x01\x02\x06";
  EXPECT_EQ(encode_change(conditions, edits), record);
  std::vector<RuleEdit> decoded;
  EXPECT_EQ(decode_change(record, decoded), conditions);
  EXPECT_EQ(decoded, edits);
}

TEST(Codec, TheImageFormatIsFixed) {
  const std::vector<RuleLine> lines = {{{10, kWeb}, 7, 1}, {{20, kWeb}}, {{21, kWeb}, 0, 3}};
  const std::string totals = "\x00\x00\x03\xC0\x01"s;
  const std::string blocks =
      "\x03\x15\x1A\x0B"s + kWebBytes + "\x0A\x07\x00"s + kWebBytes + "\x07" + kWebBytes + "\x01\x00\x03"s;
  const std::string current = '\4' + totals + '\0' + blocks;
  EXPECT_EQ(image_of(lines), current);
  const std::string second_format = '\2' + totals + blocks;
  for (const std::string& image : {second_format, current}) {
    EXPECT_THAT(decode_image(image),
                ElementsAre(ImageRule{lines[0]}, ImageRule{lines[1]}, ImageRule{lines[2]}));
  }
}

TEST(Codec, TheFormatOfDetailsTablesAndAuthorsIsFixed) {
  const std::vector edits = {
      parse_edit("insert 7 dst 2001:db8::/32 sport 53,123-124 fragment no comment hi")};
  const Conditions conditions{.table = 3, .author = "ops"};
  const std::string edit = "\x45\x07\x06\x10\x00\x20\x20\x01\x0D\xB8\x02\x02\x35\x00\x46\x01\x10\x02hi"s;
  const std::string record = "\x14\x00\x0C\x03\x03ops"s + edit;
  EXPECT_EQ(encode_change(conditions, edits), record);
  std::vector<RuleEdit> decoded;
  EXPECT_EQ(decode_change(record, decoded), conditions);
  EXPECT_EQ(decoded, edits);
  EXPECT_EQ(format_match(*edits[0].match), "wide-match-94324729a6854534")
      << "images are in order of these names";
  EXPECT_FALSE(decode_change("\x10\x00"s + edit, decoded)) << "a record of format 4 keeps its verdict";
}

TEST(Codec, EveryMatchComesBack) {
  Crowd crowd(1);
  for (int round = 0; round < 20'000; ++round) {
    Match match = crowd.match();
    match.tcp_flags = static_cast<std::uint8_t>(crowd.below(256));
    match.tcp_flags_mask = static_cast<std::uint8_t>(crowd.below(2) * crowd.below(256));
    match = match.canonical();
    std::string bytes;
    Encoder(bytes).match(match);
    Decoder in(bytes);
    Details none;
    Match decoded;
    in.match(decoded, none);
    ASSERT_EQ(decoded, match);
    ASSERT_TRUE(in.done());
    ASSERT_EQ(parse_match(format_match(match)), match);
  }
}

TEST(Codec, AReplacementTakesAtMost25BytesAndTheLargestChangeFits) {
  const Match exact{1, 2, {3, 3}, {4, 4}, 32, 32, 6, 0xFF};
  EXPECT_EQ(encode_change({}, std::vector<RuleEdit>{{.number = 43'000'000, .action = ~0U}}).size(), 11);
  EXPECT_EQ(
      encode_change({}, std::vector<RuleEdit>{{.number = 43'000'000, .match = exact, .action = ~0U}}).size(),
      25);
  const Match widest{~0U, ~0U, {1, 2}, {1, 2}, 31, 31, 255, 254, 1, 1};
  const std::vector edits(kMaxEditsInRecord,
                          RuleEdit{Operation::kInsert, kMaxRuleNumber, widest, ~0U, ~0U, kMaxRuleBytes});
  const std::string record = encode_change({~0ULL, 512ULL << 30}, edits);
  std::vector<RuleEdit> decoded;
  EXPECT_TRUE(decode_change(record, decoded));
  EXPECT_LE(record.size(), cluster::kMaxRecordBytes);
  const std::vector<RuleLine> line = {{{kMaxRuleNumber, widest.canonical()}, ~0U, ~0U}};
  EXPECT_THAT(decode_image(image_of(line, kMaxRuleBytes)), ElementsAre(ImageRule{line[0], kMaxRuleBytes}));
}

TEST(Codec, DamagedBytesAreRefusedOrStillValid) {
  Wishes wishes(1);
  const std::string image = image_of(wishes.file());
  for (std::size_t size = 0; size < image.size(); ++size)
    EXPECT_THROW(decode_image(image.substr(0, size)), FormatError);
  EXPECT_THROW(decode_image(image + '\0'), FormatError);

  Crowd crowd(1);
  const auto damaged = [&](std::string bytes) {
    for (std::uint32_t n = crowd.below(3) + 1; n > 0; --n)
      bytes[crowd.below(bytes.size())] = static_cast<char>(crowd.below(256));
    return bytes;
  };
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::vector<RuleEdit> edits;
    ASSERT_TRUE(decode_change(damaged(encode_change(kAmpleRoom, wishes.change())), edits) || edits.empty());
    ASSERT_TRUE(std::ranges::all_of(edits, is_valid));
    try {
      RuleKey last;
      for (const ImageRule& rule : decode_image(damaged(image))) {
        ASSERT_TRUE((Edit{.key = rule.line.key, .bytes = rule.bytes, .details = rule.line.details}.valid()));
        ASSERT_LT(std::exchange(last, rule.line.key), rule.line.key);
      }
    } catch (const FormatError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

TEST(Codec, ALineAddedAtTheTopOfAFileChangesLittleOfItsImage) {
  const Generator generator({1, 90'000});
  const auto blocks_of = [&](std::uint32_t first) {
    std::vector<RuleLine> lines;
    for (std::uint32_t index = first; index < generator.size(); ++index)
      lines.push_back({{index - first + 1, generator.key(index).match}});
    std::string image = image_of(lines);
    EXPECT_EQ(decode_image(image).back().line, lines.back());
    return image;
  };
  const std::string before = blocks_of(1);
  const std::string after = blocks_of(0);
  const auto common = std::mismatch(before.rbegin(), before.rend(), after.rbegin()).first - before.rbegin();
  EXPECT_LT(after.size() - common, after.size() / 20);
  EXPECT_LT(after.size(), 16 * generator.size());
}

TEST(Codec, ManyRulesWithOneNumberComeBack) {
  std::vector<RuleLine> lines;
  for (std::uint32_t index = 0; index < 70'000; ++index)
    lines.push_back({{index < 60'000 ? 7 : index, host_match(index)}});
  const std::vector<ImageRule> rules = decode_image(image_of(lines));
  EXPECT_TRUE(std::ranges::equal(rules, lines, {}, &ImageRule::line));
}

}  // namespace
}  // namespace gracetree::classifier
