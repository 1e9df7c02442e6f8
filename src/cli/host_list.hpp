// gracetree host list: every host that the cluster knows of.
#pragma once

#include <CLI/CLI.hpp>

namespace gracetree::cli {

void add_list_command(CLI::App& host);

}  // namespace gracetree::cli
