#pragma once

#include <CLI/CLI.hpp>

namespace gracetree::cli {

/// Adds `list`, `add` and `remove` to `gracetree coordinators`.
void add_list_commands(CLI::App& coordinators);

}  // namespace gracetree::cli
