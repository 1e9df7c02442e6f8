#include "cluster/store/store.hpp"

#include <fmt/format.h>

#include "cluster/agent/context.hpp"
#include "cluster/io/files.hpp"
#include "cluster/store/lone/lone_log.hpp"

namespace gracetree::cluster {

std::unique_ptr<Store> open_store(Context& context) {
  const fs::path folder = context.config.directory_of(context.self);
  const bool is_alone = context.config.coordinator_count() == 1;
  const bool has_local = has_lone_log(folder);
  const bool has_etcd = !list_directory(folder / "etcd").empty();
  // Release 0.4.0 allowed the change, so a folder may have both.
  if (has_local != has_etcd && has_local != is_alone) {
    throw Error(
        fmt::format("{} holds the log of a cluster with {}, and their number cannot change: put the cluster "
                    "file back, or "
                    "move the data to a new cluster with `gracetree rules list` and `gracetree rules load`",
                    folder.string(), has_local ? "one coordinator" : "three coordinators"));
  }
  return is_alone ? open_lone_log(context.config, context.log) : open_etcd_store(context);
}

}  // namespace gracetree::cluster
