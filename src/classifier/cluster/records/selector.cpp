#include "classifier/cluster/records/selector.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "classifier/hash.hpp"
#include "classifier/text/fields.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLongestWord = 63;

// In hundredths of a percent. Nothing unless the text is a number with up to two decimals.
std::optional<std::uint32_t> parse_percentage(std::string_view text) {
  const std::string_view whole = text.substr(0, text.find('.'));
  const std::string_view decimals = text.substr(std::min(whole.size() + 1, text.size()));
  if (whole.empty() || whole.size() > 3 || decimals.size() > 2 || text.ends_with('.')) return std::nullopt;
  std::uint32_t hundredths = 0;
  for (const char digit : fmt::format("{}{:0<2}", whole, decimals)) {
    if (!is_digit(digit)) return std::nullopt;
    hundredths = 10 * hundredths + static_cast<std::uint32_t>(digit - '0');
  }
  return hundredths;
}

void require_word(std::string_view word, std::string_view term) {
  if (is_label_word(word)) return;
  throw InputError(
      fmt::format("{} is no label; write KEY=VALUE, each with 1 to {} letters, digits, '.', '_' and '-'",
                  quoted(term), kLongestWord));
}

std::pair<std::string, std::string> parse_term(std::string_view term) {
  const std::string_view key = term.substr(0, term.find('='));
  const std::string_view value = term.substr(std::min(key.size() + 1, term.size()));
  require_word(key, term);
  require_word(value, term);
  return {std::string(key), std::string(value)};
}

}  // namespace

bool is_label_word(std::string_view word) {
  const auto is_allowed = [](char c) {
    return is_digit(c) || ((c | ' ') >= 'a' && (c | ' ') <= 'z') || c == '.' || c == '_' || c == '-';
  };
  return !word.empty() && word.size() <= kLongestWord && std::ranges::all_of(word, is_allowed);
}

LabelChange LabelChange::parse(std::string_view text) {
  LabelChange change;
  if (text.ends_with('-') && text.find('=') == std::string_view::npos) {
    change.key = text.substr(0, text.size() - 1);
    require_word(change.key, text);
  } else {
    std::tie(change.key, change.value) = parse_term(text);
  }
  if (is_built_in_label(change.key))
    throw InputError(fmt::format("the label {} is built in, and comes from the cluster file", change.key));
  return change;
}

std::string_view HostProfile::value_of(std::string_view key) const {
  if (is_built_in_label(key)) return key == "name" ? name : site;
  const auto label = labels.find(key);
  return label != labels.end() ? std::string_view(label->second) : std::string_view();
}

std::uint64_t hash_of_host(std::string_view name) {
  std::uint64_t hash = 0;
  for (const char c : name) hash = mix(hash + static_cast<unsigned char>(c));
  return hash;
}

Selector Selector::parse(std::string_view text) {
  Selector selector;
  if (text == "all") return selector;
  for (std::string_view rest = text;; rest.remove_prefix(rest.find(',') + 1)) {
    const std::string_view term = rest.substr(0, rest.find(','));
    const bool is_last = term.size() == rest.size();
    if (term.ends_with('%')) {
      selector.share_ = parse_percentage(term.substr(0, term.size() - 1)).value_or(0);
      if (selector.share_ == 0 || selector.share_ > kWhole)
        throw InputError(fmt::format("{} is no share; write one from 0.01% to 100%", quoted(term)));
      if (!is_last) throw InputError(fmt::format("the share must come last in {}", quoted(text)));
    } else if (term.find('=') == std::string_view::npos) {
      throw InputError(
          fmt::format("{} is no selector; write `all`, a share such as 10%, or KEY=VALUE such as name=host1",
                      quoted(text)));
    } else if (const auto [label, is_new] = selector.terms_.insert(parse_term(term)); !is_new) {
      throw InputError(fmt::format("{} names the label {} twice, and all of a selector's terms must hold",
                                   quoted(text), label->first));
    }
    if (selector.terms_.size() > kMaxLabelsOfHost)
      throw InputError(fmt::format("a selector has at most {} terms", kMaxLabelsOfHost));
    if (is_last) return selector;
  }
}

std::string Selector::text() const {
  std::vector<std::string> parts;
  for (const auto& [key, value] : terms_) parts.push_back(fmt::format("{}={}", key, value));
  if (share_ != kWhole) parts.push_back(fmt::format("{:g}%", share_ / 100.0));
  return parts.empty() ? "all" : fmt::format("{}", fmt::join(parts, ","));
}

// Each host has one place in the range of shares, so a larger share only adds hosts.
bool Selector::selects(const HostProfile& host) const {
  return hash_of_host(host.name) % kWhole < share_ && std::ranges::all_of(terms_, [&](const auto& term) {
           return host.value_of(term.first) == term.second;
         });
}

bool Selector::covers(const Selector& other) const {
  return share_ >= other.share_ && std::ranges::includes(other.terms_, terms_);
}

}  // namespace gracetree::classifier
