#include "cluster/store/etcd/database_file.hpp"

#include <fcntl.h>

#include "cluster/store/etcd/folder_names.hpp"
#include "cluster/store/etcd_fixture.hpp"

namespace gracetree::cluster::etcd {
namespace {

using EtcdDatabaseFile = Etcd;

TEST_F(EtcdDatabaseFile, IsSoundOnlyWithAHeaderAndItsFullLength) {
  start_all();
  stop_all();
  const fs::path folder = member_folders(disk(0)).at(0);
  const File file(folder / "member/snap/db", O_RDWR);
  const std::string sound = file.read_at(0, file.size());
  const auto page = static_cast<std::size_t>(::getpagesize());
  for (std::size_t at = 16; at < 80; ++at) {
    EXPECT_EQ(find_damage_in_database_file(folder), "");
    for (const auto each : {at, page + at})
      file.write_at(each, std::string(1, static_cast<char>(~sound[each])));
    EXPECT_NE(find_damage_in_database_file(folder), "") << at;
    file.write_at(0, sound.substr(0, 2 * page));
  }
  for (std::size_t size = 3 * page; size > 0; size -= 64) {
    file.truncate(size);
    EXPECT_NE(find_damage_in_database_file(folder), "") << size;
  }
}

}  // namespace
}  // namespace gracetree::cluster::etcd
