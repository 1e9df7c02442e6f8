// What a restore takes from a backup whose log and times are made up.
#include "classifier/cluster/past/backup_reader.hpp"

#include <gmock/gmock.h>

#include "cluster/history/recording.hpp"
#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/support.hpp"

namespace gracetree::classifier {
namespace {

using cluster::history::time_of;
using protocol::Set;
using protocol::Settings;

class BackupReader : public testing::Test {
 protected:
  // As `backup create` does, which takes its time before the checkpoint is made.
  void begin(std::uint64_t asked_ms, std::uint64_t made_ms) {
    recording_.begin_span({}, asked_ms);
    recording_.add_base({.time_ms = made_ms, .settings = {{"fanout", 2}, {"max_waves", 1}}, .sets = 4});
  }
  void log(std::uint64_t time_ms, std::vector<protocol::Control> controls = {}) {
    recording_.append(protocol::Delivery(protocol::encode_batch({.previous = recording_.span().end,
                                                                 .epoch = {1},
                                                                 .controls = std::move(controls),
                                                                 .time_ms = time_ms})));
    recording_.save();
  }
  Settings settings_at(std::uint64_t time_ms) const {
    return read_backup(folder_.path(), time_of(time_ms)).settings;
  }

  const cluster::ScratchFolder folder_;
  cluster::history::Recording recording_{folder_.path(), cluster::Config{.id = 7, .heap_bytes = 64 << 20},
                                         1 << 20};
};

TEST_F(BackupReader, SkipsASettingThatTheLogRefused) {
  begin(1000, 1000);
  log(2000, {Set{4, {{"fanout", 3}, {"max_waves", 1}}}, Set{4, {{"fanout", 2}, {"max_waves", 9}}}});
  log(3000, {Set{3, {{"fanout", 7}, {"max_waves", 7}}}});
  log(4000, {Set{5, {{"fanout", 3}, {"max_waves", 2}}}});
  EXPECT_EQ(settings_at(1999), (Settings{{"fanout", 2}, {"max_waves", 1}}));
  EXPECT_EQ(settings_at(2000), (Settings{{"fanout", 3}, {"max_waves", 1}}));
  EXPECT_EQ(settings_at(3000), (Settings{{"fanout", 3}, {"max_waves", 1}}));
  EXPECT_EQ(settings_at(4000), (Settings{{"fanout", 3}, {"max_waves", 2}}));
}

TEST_F(BackupReader, WithNoLogHasNoTimeBeforeItsLastChange) {
  begin(1000, 1500);
  EXPECT_NO_THROW(settings_at(1500));
  for (const std::uint64_t time_ms : {999, 1000, 1200, 1499, 1501})
    EXPECT_THROW(settings_at(time_ms), InputError) << time_ms;
}

TEST_F(BackupReader, HasNoTimeAtWhichItsCheckpointWasBeingMade) {
  begin(1000, 1500);
  log(2000);
  for (const std::uint64_t time_ms : {1500, 2000}) EXPECT_NO_THROW(settings_at(time_ms)) << time_ms;
  for (const std::uint64_t time_ms : {1000, 1499, 2001})
    EXPECT_THROW(settings_at(time_ms), InputError) << time_ms;
}

}  // namespace
}  // namespace gracetree::classifier
