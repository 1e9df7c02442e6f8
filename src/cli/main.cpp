#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iostream>
#include <regex>
#include <span>
#include <vector>

#include "cli/command.hpp"
#include "cli/inherited_settings.hpp"

namespace gracetree::cli {
namespace {

std::vector<CommandRegistration::Add>& commands() {
  static std::vector<CommandRegistration::Add> all;
  return all;
}

void read_words_as_typed(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT") || type.starts_with("INT"))
      option->transform(decimal(type.find("SIZE") != std::string::npos));
    // With extra arguments, CLI11 would read a word in square brackets as a list.
    if (option->get_positional() && option->get_allow_extra_args() && option->get_expected_max() > 1)
      option->expected(option->get_expected_max(), option->get_expected_max())
          ->take_all()
          ->allow_extra_args(false);
  }
  for (CLI::App* inner : command.get_subcommands({})) read_words_as_typed(*inner);
}

// CLI11 takes only whole numbers of a unit. Any other text is left for it to judge.
std::string without_fraction(const std::string& size) {
  constexpr long double kMostBytes = 1e18L;
  std::smatch parts;
  if (!std::regex_match(size, parts, std::regex(R"(([0-9]+\.[0-9]+)\s*([kKmMgGtT]i?[bB]?))"))) return size;
  std::string unit = '1' + parts.str(2);
  if (!CLI::AsSizeValue(true)(unit).empty()) return size;
  const long double bytes = std::stold(parts.str(1)) * std::stold(unit);
  return bytes < kMostBytes ? std::to_string(std::llround(bytes)) : size;
}

bool takes_value(const CLI::App* command, const std::string& name) {
  for (; command != nullptr && name.starts_with('-'); command = command->get_parent()) {
    if (const CLI::Option* option = command->get_option_no_throw(name)) return option->get_expected_min() > 0;
  }
  return false;
}

// In CLI11's order, the last first. Where an unset shell variable has left an option without its value, CLI11
// would take the next word, even another option. Only an author may be left empty so.
std::vector<std::string> words_of(const CLI::App* command, std::span<char* const> typed) {
  std::vector<std::string> words(typed.begin(), typed.end());
  for (auto word = words.begin(); word != words.end() && *word != "--"; ++word) {
    const std::string name = word->substr(0, word->find('='));
    if (!takes_value(command, name)) {
      const auto inner =
          command->get_subcommands([&](const CLI::App* each) { return each->check_name(*word); });
      if (!inner.empty()) command = inner.front();
    } else if (*word == "--author=") {
      word = words.emplace(word + 1);
    } else if (*word == name + "=") {
      throw std::runtime_error(name + ": the value is missing");
    } else if (*word == name && word + 1 != words.end()) {
      ++word;
      if (word->starts_with("--"))
        throw std::runtime_error(fmt::format("{}: the value is missing before {:?}", name, *word));
    }
  }
  std::ranges::reverse(words);
  return words;
}

// Where the command is missing or misspelt, names those that there are.
std::string explain(const CLI::App* command, const CLI::Error& error) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(command, error);
  std::vector<std::string> names;
  for (const CLI::App* inner : command->get_subcommands({})) {
    if (!inner->get_group().empty()) names.push_back(inner->get_name());
  }
  const std::vector<std::string> words = command->remaining();
  return fmt::format(
      "gracetree: {}; the commands here are: {}\n",
      words.empty() ? "a command is needed" : fmt::format("{:?} is not a command", words.front()),
      fmt::join(names, ", "));
}

}  // namespace

CLI::Validator decimal(bool has_unit) {
  const auto check = [has_unit](std::string& text) -> std::string {
    constexpr std::size_t kLongest = 64;
    if (text.empty()) return "the number is missing";
    if (text.size() > kLongest) return "the number is too long";
    text = std::regex_replace(text, std::regex(R"(^\s*\+?0*([0-9]))"), "$1");
    if (has_unit) text = without_fraction(text);
    if (has_unit || std::regex_match(text, std::regex("[0-9]+|0[xX][0-9a-fA-F]+"))) return "";
    return fmt::format("{:?} is neither a decimal number nor a hexadecimal one after 0x", text);
  };
  return {check, ""};
}

CommandRegistration::CommandRegistration(Add add) { commands().push_back(add); }

}  // namespace gracetree::cli

int main(int argc, char** argv) {
  using namespace gracetree::cli;
  if (!mend_inherited_settings()) return kExitBadInput;
  CLI::App app{"Hierarchical RCU grace period tracker", "gracetree"};
  app.set_version_flag("--version", GRACETREE_VERSION);
  app.require_subcommand(1);
  for (const auto add : commands()) add(app);
  read_words_as_typed(app);
  app.failure_message(explain);
  try {
    app.parse(words_of(&app, {argv + std::min(argc, 1), argv + argc}));
    if (!std::cout.flush() || std::ferror(stdout) != 0) throw std::runtime_error("cannot write the output");
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  } catch (const std::exception& error) {
    std::cerr << "gracetree: " << error.what() << '\n';
    return dynamic_cast<const Broken*>(&error) != nullptr ? kExitBroken : kExitBadInput;
  }
  return 0;
}
