// The folder of a backup or a history gives back exactly what was recorded, or refuses.
#include "cluster/history/recording.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster::history {
namespace {

class Recordings : public testing::Test {
 protected:
  static constexpr std::uint64_t kStretchBytes = 200;

  Recording open() { return {folder_.path(), Config{.id = 7}, kStretchBytes}; }

  void append(Recording& recording, std::size_t count) {
    if (recording.index().spans.empty()) {
      recording.begin_span({}, 0);
      recording.add_base({});
    }
    while (count-- > 0) {
      const protocol::Delivery batch(
          protocol::encode_batch({.previous = points_.back(), .epoch = {1}, .time_ms = points_.size()}));
      recording.append(batch);
      points_.push_back(batch.point());
    }
  }

  /// The points from `after` on. Each batch that is given out must be the one that was recorded.
  std::size_t read(const Index& index, const LogPoint& after) {
    std::size_t count = 0;
    for (const Span& span : index.spans) {
      FolderSource(folder_.path(), index.id, span)
          .read_log(after, span.end, [&](const protocol::Delivery& batch) {
            EXPECT_EQ(batch.point(), points_.at(after.batches + ++count));
            return true;
          });
    }
    return count;
  }

  std::string mutated(std::string bytes) {
    const std::size_t at = random_() % bytes.size();
    switch (random_() % 4) {
      case 0:
        return bytes.erase(at, 1 + random_() % 8);
      case 1:
        return bytes.insert(at, bytes.substr(random_() % bytes.size(), 1 + random_() % 16));
      case 2:
        return bytes.substr(0, at);
      default:
        bytes[at] = static_cast<char>(bytes[at] ^ (1 + random_() % 255));
        return bytes;
    }
  }

  const ScratchFolder folder_;
  std::vector<LogPoint> points_{LogPoint{}};
  std::mt19937_64 random_{1};
};

TEST_F(Recordings, GiveTheLogFromAnyPoint) {
  Recording recording = open();
  append(recording, 50);
  ASSERT_GT(recording.span().log.size(), 3);
  for (const LogPoint& point : points_) EXPECT_EQ(read(recording.index(), point), 50 - point.batches);
  LogPoint forked = points_[20];
  ++forked.hash;
  EXPECT_THROW(read(recording.index(), forked), Error);
}

TEST_F(Recordings, TakeInWhatAKilledWriterHadNotSaved) {
  for (std::size_t count = 1; count < 12; ++count) {
    Recording recording = open();
    ASSERT_EQ(recording.index().spans.empty() ? LogPoint{} : recording.span().end, points_.back());
    append(recording, count);
  }
  EXPECT_EQ(read(open().index(), {}), points_.size() - 1);
}

TEST_F(Recordings, KeepTheNewestPartWhenTrimmed) {
  Recording recording = open();
  append(recording, 100);
  recording.trim_to(3 * kStretchBytes);
  const Index index = read_index(folder_.path()).value();
  const Span& span = index.spans.at(0);
  EXPECT_THAT(bytes_of(span), testing::AllOf(testing::Gt(kStretchBytes), testing::Le(3 * kStretchBytes)));
  EXPECT_TRUE(span.bases.empty());
  EXPECT_EQ(list_directory(folder_.path()).size(), span.log.size() + 1);
  EXPECT_EQ(first_point_of(span).batches + read(index, first_point_of(span)), 100);
}

TEST_F(Recordings, StayWithinTheirBytesIfOnlyLoadsArrive) {
  constexpr std::uint64_t kLoadBytes = 1'000'000;
  Recording recording(folder_.path(), Config{.id = 7}, kLoadBytes / 2);
  append(recording, 0);
  for (int load = 0; load < 8; ++load) {
    const protocol::Stage stage{.load = {1}, .origin = {1}, .file = {.bytes = kLoadBytes}};
    recording.append(protocol::Delivery(
        protocol::encode_batch({.previous = recording.span().end, .epoch = {1}, .switches_to = stage})));
    recording.trim_to(3 * kLoadBytes);
  }
  EXPECT_THAT(bytes_of(recording.span()),
              testing::AllOf(testing::Gt(2 * kLoadBytes), testing::Le(3 * kLoadBytes)));
}

TEST_F(Recordings, HaveOneWriter) {
  const Recording first = open();
  EXPECT_THROW(open(), Error);
}

// The checksum is made anew, so that the parser and the reader see each mutation.
TEST_F(Recordings, SurviveAFuzzedIndex) {
  Recording recording = open();
  append(recording, 20);
  const std::string sound = encode_index(recording.index());
  int parsed = 0;
  for (int round = 0; round < 20'000; ++round) {
    EXPECT_THROW(decode_index(mutated(sound)), Malformed);
    std::string bytes = mutated(sound.substr(0, sound.size() - sizeof(Digest)));
    const Digest checksum = digest_of(bytes);
    try {
      const Index index = decode_index(bytes.append(checksum.begin(), checksum.end()));
      ++parsed;
      read(index, {});
    } catch (const Error&) {
      // Any other exception, or a wrong batch, fails the test.
    }
  }
  EXPECT_GT(parsed, 100);
}

TEST_F(Recordings, GiveOutNoBatchOfAFuzzedLogThatWasNotRecorded) {
  Recording recording = open();
  append(recording, 20);
  for (const std::string& name : list_directory(folder_.path())) {
    if (name == "index") continue;
    const std::string sound = read_file(folder_.path() / name);
    const auto write = [&](std::string_view bytes) {
      File(folder_.path() / name, O_WRONLY | O_TRUNC).write_at(0, bytes);
    };
    for (int round = 0; round < 500; ++round) {
      const std::string damaged = mutated(sound);
      if (damaged.starts_with(sound)) continue;
      write(damaged);
      EXPECT_THROW(read(recording.index(), {}), Malformed);
    }
    write(sound);
  }
}

}  // namespace
}  // namespace gracetree::cluster::history
