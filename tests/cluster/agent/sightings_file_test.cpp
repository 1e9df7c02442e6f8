// What a coordinator's next agent learns of when members were last heard.
#include "cluster/agent/fencing/sightings_file.hpp"

#include "cluster/agent/context.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr protocol::Incarnation kFirst{1};
constexpr protocol::Incarnation kSecond{2};

TEST(SightingsFiles, LastAsLongAsTheKernel) {
  const ScratchFolder folder;
  EXPECT_THAT(SightingsFile(folder.path(), "boot").read(), IsEmpty());
  const protocol::Time heard = now() - 24h * 365;
  SightingsFile(folder.path(), "boot").write({{kFirst, heard}, {kSecond, heard}});
  const auto times = SightingsFile(folder.path(), "boot").read();
  ASSERT_THAT(times, ElementsAre(Key(kFirst), Key(kSecond)));
  EXPECT_EQ(times.at(kFirst), heard);

  SightingsFile rebooted(folder.path(), "next-boot");
  EXPECT_THAT(rebooted.read(), IsEmpty());
  rebooted.write({{kSecond, heard}});
  EXPECT_THAT(rebooted.read(), ElementsAre(Key(kSecond)));
}

TEST(SightingsFiles, GiveNothingFromTheFutureOrFromHalfAnEntry) {
  const ScratchFolder folder;
  SightingsFile file(folder.path(), "boot");
  file.write({{kFirst, now() - 1h}, {kSecond, now() + 1h}, {{3}, now() - 1h}});
  const fs::path path = folder.path() / "sightings";
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_THAT(file.read(), ElementsAre(Key(kFirst)));
}

}  // namespace
}  // namespace gracetree::cluster
