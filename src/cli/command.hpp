// How a command joins the `gracetree` program. Each command's file defines one CommandRegistration.
#pragma once

#include <CLI/CLI.hpp>

namespace gracetree::cli {

// A command ends silently with a code by throwing CLI::RuntimeError(code). Any other exception is printed as
// "gracetree: <what>", and gives kExitBadInput unless it is Broken.
inline constexpr int kExitBroken = 1;
inline constexpr int kExitBadInput = 2;

// The command was right, and the system failed it.
class Broken : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// CLI11 would read 010 and +010 as eight, -1 as the largest number, and an empty word, such as an unset shell
// variable, as 0 or as no value.
// Every option of a whole number gets this transform by itself.
CLI::Validator decimal(bool has_unit);

class CommandRegistration {
 public:
  using Add = void (*)(CLI::App&);
  explicit CommandRegistration(Add add);
};

}  // namespace gracetree::cli
