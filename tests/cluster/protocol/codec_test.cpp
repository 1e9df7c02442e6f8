#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/fuzz_targets.hpp"
#include "cluster/protocol/log/checkpoint.hpp"
#include "cluster/protocol/log/log_cache.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string mutate(std::string bytes, std::mt19937& random) {
  for (unsigned edits = 1 + random() % 3; edits > 0 && !bytes.empty(); --edits) {
    const std::size_t at = random() % bytes.size();
    switch (random() % 4) {
      case 0:
        bytes.erase(at, 1 + random() % 4);
        break;
      case 1:
        bytes.insert(at, 1 + random() % 10, '\xff');
        break;
      default:
        bytes[at] = static_cast<char>(random() % 2 == 0 ? random() % 8 : random());
    }
  }
  return bytes;
}

TEST(ProtocolCodec, EveryMessageSurvivesEncodingAndNoPrefixOfOneIsTaken) {
  for (const std::string& frame : fuzz::sample_frames()) {
    const Message message = from_frame(frame);
    EXPECT_EQ(*to_frame(message), frame);
    EXPECT_EQ(is_for_coordinator(frame),
              message.index() < Message(Welcome{}).index() || std::holds_alternative<Recall>(message) ||
                  std::holds_alternative<Tunnel>(message) || std::holds_alternative<Farewell>(message) ||
                  std::holds_alternative<Echo>(message));
    for (std::size_t size = 0; size < frame.size(); ++size)
      EXPECT_FALSE(fuzz::try_frame(frame.substr(0, size)));
    EXPECT_FALSE(fuzz::try_frame(frame + '\0'));
  }
}

TEST(ProtocolCodec, APackedCacheGivesBackEveryFrameAndKeepsOnlyTheNewestAlive) {
  std::mt19937 random(1);
  LogCache cache({}, 1 << 20, LogCache::Storage::kPacked);
  std::vector<Frame> frames;
  for (int round = 0; round < 200; ++round) {
    BatchBody body{.previous = cache.head()};
    std::string update(1 + random() % (round % 3 == 0 ? 200'000 : 3000), '.');
    for (char& byte : update) byte = static_cast<char>(random());
    body.runs.emplace_back().append({.update = update});
    const auto batch = encode_batch(std::move(body));
    cache.append(*batch);
    if (!frames.empty()) {
      EXPECT_EQ(frames.back().use_count(), 1);
    }
    frames.push_back(batch->frame);
    for (std::uint64_t before = cache.base().batches; before < cache.head().batches; ++before)
      ASSERT_TRUE(*cache.after(before).frame == *frames[before]);
  }
  EXPECT_GT(cache.base().batches, 100U);
}

TEST(ProtocolCodec, ASharedCacheKeepsSmallFramesAliveAndPacksHugeOnes) {
  constexpr std::size_t kHuge = 5'000'000;
  LogCache cache({}, 2 * kHuge);
  std::vector<Frame> frames;
  for (std::size_t round = 0; round < 24; ++round) {
    BatchBody body{.previous = cache.head()};
    const bool is_huge = round == 1 || round == 2 || round == 20;
    const std::string update((is_huge ? kHuge : 800'000) + round, static_cast<char>('a' + round));
    body.runs.emplace_back().append({.update = update});
    const auto batch = encode_batch(std::move(body));
    cache.append(*batch);
    if (!frames.empty()) {
      EXPECT_EQ(frames.back().use_count(), frames.back()->size() > kHuge ? 1 : 2);
    }
    frames.push_back(batch->frame);
    for (std::uint64_t before = cache.base().batches; before < cache.head().batches; ++before)
      ASSERT_TRUE(*cache.after(before).frame == *frames[before]);
  }
}

TEST(ProtocolCodec, RefusesOtherVersionsAndAnythingOversized) {
  std::string newer = fuzz::sample_frames().front();
  ++newer[0];
  EXPECT_THAT([&] { from_frame(newer); }, ThrowsMessage<Malformed>(HasSubstr("format version")));
  EXPECT_THROW(from_frame(*to_frame(Welcome{.ledger = Blob{std::string(kMaxFrameBytes, 'x')}})), Malformed);
  EXPECT_THROW(from_frame(*to_frame(Attach{.name = std::string(kMaxTextBytes + 1, 'x')})), Malformed);
  EXPECT_THROW(from_frame(*to_frame(Findings{std::vector<Finding>(kMaxFindings + 1)})), Malformed);
  ProgressAck report;
  report.claim.cover.insert(kMaxMembers);
  EXPECT_THROW(from_frame(*to_frame(report)), Malformed);
}

TEST(ProtocolCodec, SlotSetsSurviveEncodingAcrossWordBoundaries) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    MemberSet set;
    for (const MemberBit edge : {0, 31, 32, 63, 64, 127, 128, 4095}) {
      if (random() % 2 == 0) set.insert(edge);
    }
    for (MemberBit slot = random() % 200, end = slot + random() % 200; slot < end; ++slot) set.insert(slot);
    EXPECT_EQ(decode<MemberSet>(encode(set)), set);
    EXPECT_FALSE(set.contains(set.first_absent()));
  }
}

TEST(ProtocolCodec, MutatedFramesAndLedgersAreRefusedOrSound) {
  std::mt19937 random(1);
  unsigned taken = 0;
  unsigned tried = 0;
  const std::vector<std::string> frames = fuzz::sample_frames();
  const std::string ledger = fuzz::sample_ledger();
  for (int round = 0; round < 3000; ++round) {
    for (const std::string& frame : frames) taken += fuzz::try_frame(mutate(frame, random)) ? 1 : 0;
    taken += fuzz::try_ledger(mutate(ledger, random)) ? 1 : 0;
    tried += frames.size() + 1;
  }
  EXPECT_GT(taken, tried / 50);
  EXPECT_LT(taken, tried / 2);
}

TEST(ProtocolCheckpoint, ReturnsItsPointAndBlocks) {
  const LogPoint point{2, {9}, 3, 400};
  const std::string large(kMaxCheckpointBlockBytes, 'x');
  std::stringstream file;
  CheckpointWriter writer(file, 5, point);
  writer.write("");
  writer.write(large);
  EXPECT_THROW(writer.write(large + 'x'), CheckpointError);
  const std::uint64_t size = writer.finish();
  EXPECT_EQ(size, file.str().size());

  CheckpointReader reader(file, 5);
  EXPECT_EQ(reader.point(), point);
  EXPECT_EQ(reader.next(), "");
  EXPECT_TRUE(reader.next() == large);
  EXPECT_EQ(reader.next(), std::nullopt);
  file.seekg(0);
  EXPECT_THAT([&] { CheckpointReader(file, 6); },
              ThrowsMessage<CheckpointError>(HasSubstr("another cluster")));
}

TEST(ProtocolCheckpoint, RefusesEveryCutAndEveryFlippedBit) {
  const std::string file = fuzz::sample_checkpoint();
  ASSERT_TRUE(fuzz::try_checkpoint(file));
  for (std::size_t at = 0; at < file.size(); ++at) {
    EXPECT_FALSE(fuzz::try_checkpoint(file.substr(0, at)));
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged = file;
      damaged[at] = static_cast<char>(damaged[at] ^ (1 << bit));
      EXPECT_FALSE(fuzz::try_checkpoint(damaged)) << "byte " << at;
    }
  }
}

TEST(ProtocolConfig, NamesTheSettingAtFault) {
  EXPECT_NO_THROW(Config{}.validate());
  EXPECT_THAT([] { Config{.fanout = 1}.validate(); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("fanout")));
  EXPECT_THAT([] { Config{.log_limit = 1000}.validate(); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("log_limit")));
}

}  // namespace
}  // namespace gracetree::protocol
