#include "cluster/store/store.hpp"

#include <fmt/format.h>

#include "cluster/agent/context.hpp"
#include "cluster/io/files.hpp"
#include "cluster/store/growing_store.hpp"
#include "cluster/store/lone/lone_log.hpp"

namespace gracetree::cluster {

std::unique_ptr<Store> open_store(Context& context) {
  const fs::path folder = context.config.directory_of(context.self);
  const bool is_alone = context.config.founder_count() == 1 && context.id() == 0;
  const bool has_local = has_lone_log(folder);
  const bool has_etcd = !list_directory(folder / "etcd").empty() && !has_moved_lone_log(folder);
  // Release 0.4.0 allowed the change, so a folder may have both.
  const bool has_grown =
      context.directory().coordinator_list().version != 0 || !has_first_coordinators(context.config);
  if (has_local != has_etcd && has_local != is_alone && !(is_alone && has_grown)) {
    throw Error(
        fmt::format("{} holds the log of a cluster with {}, and an edit cannot change their number: put the "
                    "cluster file back, and use `gracetree coordinators add` or `remove`",
                    folder.string(), has_local ? "one coordinator" : "several coordinators"));
  }
  return is_alone ? open_growing_store(context) : open_etcd_store(context);
}

}  // namespace gracetree::cluster
