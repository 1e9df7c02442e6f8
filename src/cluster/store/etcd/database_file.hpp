// Looks at the database of a stopped etcd member, as far as etcd does in order to open it.
#pragma once

#include <filesystem>
#include <string>

namespace gracetree::cluster::etcd {

/// Says what is wrong if the file is missing, has no sound header or is cut short. Throws if a call fails.
std::string find_damage_in_database_file(const std::filesystem::path& data_directory);

}  // namespace gracetree::cluster::etcd
