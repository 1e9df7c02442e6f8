// gracetree host add|remove: changes which hosts belong to a running cluster.
#pragma once

#include <CLI/CLI.hpp>

namespace gracetree::cli {

void add_roster_commands(CLI::App& host);

}  // namespace gracetree::cli
