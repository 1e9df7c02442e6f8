// What a local store offers beyond a Store.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster {

/// A read-only view of `local`, which open_local_store made, that does not use SQLite's index. Nothing else
/// may use `local` while it lives. Throws Malformed if the table's own pages are damaged.
std::unique_ptr<Store> view_without_index(Store& local);

/// For reading a store that nobody has open. Its files stay as they are.
std::unique_ptr<Store> peek_at_local_store(const std::filesystem::path& file);

/// Gives about that many bytes of unused pages back to the file system, if `local` has more than a few.
void shrink_local_store(Store& local, std::uint64_t bytes);

}  // namespace gracetree::cluster
