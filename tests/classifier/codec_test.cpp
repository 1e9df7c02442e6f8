#include "classifier/codec.hpp"

#include "gracetree/cluster_types.hpp"
#include "support.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;

const Edit kEdit{Operation::kInsert, {300, {0x0A00'0000, 0, {}, {80, 80}, 8, 0, 6, 0xFF}}, 7, 64, 2};
const std::string kEditFields =
    "\xAC\x02\x80\x80\x80\x50\x08\0\0\0\xFF\xFF\x03\x50\x50\x06\xFF\x01\x07\x40\x02"s;
const TableImage kImage{100, {5, 60, {64, 64}}, {{3, 2, 64}, {59, 0, 0}}, {kEdit}};

// Logs and checkpoints outlive releases, so these bytes must always mean the same.
TEST(Codec, FormatOneIsFixed) {
  const std::string record = "\1\1" + kEditFields;
  const std::string image = "\1\x64\5\x3C\x40\x40\2\1\3\2\x40\x37\0\0"s + kEditFields;
  EXPECT_EQ(encode_edits({&kEdit, 1}), record);
  EXPECT_EQ(encode_image(kImage), image);
  EXPECT_EQ(decode_image(image), kImage);
  const Generator base(kImage.base);
  std::vector<Edit> edits;
  ASSERT_TRUE(decode_edits(record, nullptr, edits));
  ASSERT_TRUE(decode_edits("\1\x10\x3B\x40", &base, edits));
  EXPECT_THAT(edits, testing::ElementsAre(kEdit, base.replacement(59, 0)));
}

TEST(Codec, FormatTwoIsFixed) {
  const Generator base(kImage.base);
  EXPECT_EQ(encode_reissue(59), "\2\x3B");
  EXPECT_EQ(encode_reissue(59, 100), "\2\x3B\x64");
  std::vector<Edit> edits;
  ASSERT_TRUE(decode_edits("\2\x3B", &base, edits));
  ASSERT_TRUE(decode_edits("\2\x3B\x64", &base, edits));
  for (const char* bad : {"\2", "\2\x3C", "\2\x3B\x3F", "\2\x3B\x64\1"}) {
    EXPECT_FALSE(decode_edits(bad, &base, edits));
  }
  EXPECT_FALSE(decode_edits("\2\x3B", nullptr, edits));
  EXPECT_THAT(edits,
              testing::ElementsAre(base.replacement(59, 0), Edit{Operation::kReissue, base.key(59), 0, 100}));
}

TEST(Codec, TheLargestRecordFits) {
  const Edit edit{Operation::kErase,
                  {kMaxRuleNumber, {~0U, ~0U, {65535, 65535}, {65535, 65535}, 32, 32, 255, 255}},
                  ~0U,
                  kMaxRuleBytes,
                  ~0U};
  EXPECT_LE(encode_edits(std::vector(kMaxEditsInRecord, edit)).size(), cluster::kMaxRecordBytes);
}

TEST(Codec, DamagedBytesAreRefusedOrStillValid) {
  const Generator base(kImage.base);
  const std::string record = encode_edits({&kEdit, 1}) + "\x10\7\x40";
  const std::string image = encode_image(kImage);
  for (std::size_t size = 0; size < image.size(); ++size)
    EXPECT_THROW(decode_image(image.substr(0, size)), FormatError);

  Crowd crowd(1);
  const auto damaged = [&](std::string bytes) {
    for (std::uint32_t n = crowd.below(3) + 1; n > 0; --n)
      bytes[crowd.below(bytes.size())] = static_cast<char>(crowd.below(256));
    return bytes;
  };
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::vector<Edit> edits;
    ASSERT_TRUE(decode_edits(damaged(record), &base, edits) || edits.empty());
    try {
      const TableImage decoded = decode_image(damaged(image));
      for (const auto& rule : decoded.changed) ASSERT_LT(rule.index, decoded.base.rules);
      edits.insert(edits.end(), decoded.others.begin(), decoded.others.end());
    } catch (const FormatError&) {
      ++refused;
    }
    for (const Edit& edit : edits) ASSERT_TRUE(edit.valid());
  }
  EXPECT_GT(refused, 5000);
}

}  // namespace
}  // namespace gracetree::classifier
