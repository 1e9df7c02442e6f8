#include "observe/members.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "observe/text.hpp"

namespace gracetree::observe {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

std::string dump(const Json& json) { return json.dump(2, ' ', false, Json::error_handler_t::replace); }

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

// The first row is the heading. An empty cell is shown as a dash, so that every row has as many words.
std::string in_columns(std::vector<Row> rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = row[column].empty() ? "-" : printable(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column)
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    text += row.back() + '\n';
  }
  return text;
}

}  // namespace

std::string readable_text(const cluster::UpgradeStatus& status) {
  std::vector<Row> rows{{"MEMBER", "RELEASE", "LEVEL"}};
  for (const auto& member : status.members) rows.push_back({member.name, member.release, member.level});
  return fmt::format("{}\nThe cluster's feature level is {}: {}.\n", in_columns(std::move(rows)),
                     printable(status.level),
                     status.finished ? "the upgrade is finished" : printable(status.advice));
}

std::string json_text(const cluster::UpgradeStatus& status) {
  Json members = Json::array();
  for (const auto& member : status.members)
    members.push_back(
        {{"name", member.name}, {"release", or_null(member.release)}, {"level", or_null(member.level)}});
  return dump({{"level", status.level},
               {"finished", status.finished},
               {"advice", or_null(status.advice)},
               {"members", members}});
}

std::string readable_text(std::span<const cluster::ListedHost> hosts) {
  std::vector<Row> rows{{"HOST", "STATE", "ADDRESS", "PORT", "SITE", "RELEASE", "STALENESS", "LABELS"}};
  for (const auto& host : hosts) {
    std::string labels;
    for (const auto& [key, value] : host.labels)
      labels += fmt::format("{}{}={}", labels.empty() ? "" : ",", key, value);
    rows.push_back({host.name, host.state, host.address, std::to_string(host.port), host.site, host.release,
                    host.staleness ? fmt::format("{:.2f}s", seconds(*host.staleness)) : "", labels});
  }
  return in_columns(std::move(rows));
}

std::string json_text(std::span<const cluster::ListedHost> hosts) {
  Json list = Json::array();
  for (const auto& host : hosts) {
    list.push_back({{"name", host.name},
                    {"state", host.state},
                    {"address", host.address},
                    {"port", host.port},
                    {"site", or_null(host.site)},
                    {"release", or_null(host.release)},
                    {"staleness_s", host.staleness ? Json(seconds(*host.staleness)) : Json()},
                    {"labels", host.labels}});
  }
  return dump(list);
}

}  // namespace gracetree::observe
