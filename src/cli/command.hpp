// How a command joins the `gracetree` program. Each command's file defines one CommandRegistration.
#pragma once

#include <CLI/CLI.hpp>

namespace gracetree::cli {

// A command ends with a code other than 0 by throwing CLI::RuntimeError(code). Any other exception is
// printed as "gracetree: <what>" and gives kExitBadInput.
inline constexpr int kExitBroken = 1;
inline constexpr int kExitBadInput = 2;

class CommandRegistration {
 public:
  using Add = void (*)(CLI::App&);
  explicit CommandRegistration(Add add);
};

}  // namespace gracetree::cli
