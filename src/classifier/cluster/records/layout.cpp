#include "classifier/cluster/records/layout.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "classifier/cluster/records/record.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

std::string_view decode_word(Decoder& in) {
  const std::string_view word = in.text();
  require_format(is_label_word(word), "a label is not valid");
  return word;
}

void encode_allotment(Encoder& out, const Allotment& allotment) {
  out.number(allotment.bytes);
  out.number(allotment.counters);
  out.byte(allotment.second_side ? 1 : 0);
}

Allotment decode_allotment(Decoder& in) {
  const Allotment allotment{in.number<std::uint64_t>(), in.number(), in.byte() != 0};
  require_format(allotment.bytes < std::uint64_t{1} << 56, "an allotment is not valid");
  return allotment;
}

void encode_selectors(Encoder& out, const std::vector<Selector>& selectors) {
  out.number(selectors.size());
  for (const Selector& selector : selectors) out.text(selector.text());
}

template <typename Value>
void encode_all(Encoder& out, const std::map<TableId, Value>& all) {
  out.number(all.size());
  for (const auto& [table, value] : all) {
    out.number(table);
    value.encode(out);
  }
}

template <typename Value>
std::map<TableId, Value> decode_all(Decoder& in) {
  std::map<TableId, Value> all;
  for (std::uint32_t left = in.number(); left > 0; --left) {
    const TableId table = in.number();
    all.emplace_hint(all.end(), table, Value::decode(in));
  }
  return all;
}

bool any_selects(const std::vector<Selector>& selectors, const HostProfile& host) {
  return std::ranges::any_of(selectors, [&](const Selector& each) { return each.selects(host); });
}

std::vector<std::string> texts_of(const std::vector<Selector>& selectors) {
  std::vector<std::string> texts;
  std::ranges::transform(selectors, std::back_inserter(texts), &Selector::text);
  return texts;
}

template <typename Parsed>
Parsed decode_text(Decoder& in) try {
  return Parsed::parse(in.text());
} catch (const InputError&) {
  throw_format_error("a label or a selector is not valid");
}

}  // namespace

// Many hosts share each label, so its text comes only once. After that it is known by its number, from 1.
void encode_labels(Encoder& out, const HostLabels& hosts) {
  std::map<std::pair<std::string_view, std::string_view>, std::size_t> numbers;
  out.number(hosts.size());
  for (const auto& [host, labels] : hosts) {
    out.text(host);
    out.number(labels.size());
    for (const auto& [key, value] : labels) {
      const auto [known, is_new] = numbers.try_emplace({key, value}, numbers.size() + 1);
      out.number(is_new ? 0 : known->second);
      if (!is_new) continue;
      out.text(key);
      out.text(value);
    }
  }
}

HostLabels decode_labels(Decoder& in) {
  HostLabels hosts;
  std::vector<std::pair<std::string_view, std::string_view>> known;
  for (std::uint32_t hosts_left = in.number(); hosts_left > 0; --hosts_left) {
    Labels& labels = hosts[std::string(decode_word(in))];
    for (std::uint32_t left = in.number(); left > 0; --left) {
      const std::uint32_t number = in.number();
      require_format(number <= known.size(), "a label is not known");
      if (number == 0) known.push_back({decode_word(in), decode_word(in)});
      labels.emplace(number == 0 ? known.back() : known[number - 1]);
    }
    require_format(!labels.empty() && labels.size() <= kMaxLabelsOfHost, "a host's labels are not valid");
  }
  return hosts;
}

Allotment Allotment::at_least(const Allotment& other) const {
  return {std::max(bytes, other.bytes), std::max(counters, other.counters), second_side || other.second_side};
}

Allotment Allotment::at_most(const Allotment& other) const {
  return {std::min(bytes, other.bytes), std::min(counters, other.counters), second_side && other.second_side};
}

bool Placement::selects(const HostProfile& host) const { return any_selects(selectors, host); }

std::vector<std::string> Placement::selector_texts() const { return texts_of(selectors); }

bool Rollout::selects(const HostProfile& host) const { return any_selects(selectors, host); }

bool Rollout::asks_about(std::string_view key) const {
  return std::ranges::any_of(selectors, [&](const Selector& each) { return each.terms().contains(key); });
}

void Rollout::widen(const Selector& selector) {
  std::erase_if(selectors, [&](const Selector& each) { return selector.covers(each); });
  if (std::ranges::none_of(selectors, [&](const Selector& each) { return each.covers(selector); }))
    selectors.push_back(selector);
}

std::vector<std::string> Rollout::selector_texts() const { return texts_of(selectors); }

bool Rollout::fits() const {
  std::size_t bytes = 0;
  for (const std::string& text : selector_texts()) bytes += text.size();
  return selectors.size() <= kMaxSelectorsOfRollout && bytes <= Layout::kMostBytesOfRollout;
}

void Rollout::encode(Encoder& out) const {
  out.number(second);
  out.number(staged_at);
  encode_selectors(out, selectors);
}

Rollout Rollout::decode(Decoder& in) {
  Rollout rollout{in.number(), in.number<std::uint64_t>()};
  for (std::uint32_t left = in.number(); left > 0; --left)
    rollout.selectors.push_back(decode_text<Selector>(in));
  require_format(rollout.fits(), "a rollout is not valid");
  return rollout;
}

void Placement::encode(Encoder& out) const {
  out.text(name);
  encode_allotment(out, allotted);
  encode_allotment(out, ceiling);
  out.number(second);
  out.number(borrowed);
  out.number(static_cast<std::uint64_t>(ceiling_set_at));
  encode_selectors(out, selectors);
}

Placement Placement::decode(Decoder& in) {
  Placement placement{std::string(in.text()),
                      {},
                      decode_allotment(in),
                      decode_allotment(in),
                      in.number(),
                      in.number<std::uint64_t>(),
                      cluster::Position{in.number<std::uint64_t>()}};
  const std::uint32_t count = in.number();
  require_format(TableName::is_valid(placement.name) && (count == 1 || count == 2),
                 "a placement is not valid");
  while (placement.selectors.size() < count) {
    const Selector& selector = placement.selectors.emplace_back(decode_text<Selector>(in));
    require_format(selector.text().size() <= Layout::kMostBytesOfPlacement, "a selector is too long");
  }
  return placement;
}

std::string Layout::encode() const {
  std::string bytes;
  Encoder out(bytes);
  encode_labels(out, labels);
  encode_all(out, rollouts);
  encode_all(out, placements);
  return bytes;
}

Layout Layout::decode(std::string_view bytes) {
  Decoder in(bytes);
  Layout layout{decode_labels(in), decode_all<Rollout>(in), decode_all<Placement>(in)};
  require_format(in.done() && fit(layout.labels) && !layout.placements.contains(kMainTable) &&
                     layout.placements.size() <= kMaxNamedTables,
                 "the layout is not valid");
  return layout;
}

bool Layout::fit(const HostLabels& labels) {
  std::string bytes;
  Encoder out(bytes);
  encode_labels(out, labels);
  const auto has_few_labels = [](const auto& host) { return host.second.size() <= kMaxLabelsOfHost; };
  return std::ranges::all_of(labels, has_few_labels) && bytes.size() <= kMostBytesOfLabels;
}

void Layout::relabel(const std::string& host, const std::vector<LabelChange>& changes) {
  Labels& own = labels[host];
  for (const auto& [key, value] : changes) {
    own.erase(key);
    if (value) own.emplace(key, *value);
  }
  if (own.empty()) labels.erase(host);
}

TableId Layout::id_of_placed(std::string_view name) const {
  const auto found =
      std::ranges::find_if(placements, [&](const auto& each) { return each.second.name == name; });
  return found != placements.end() ? found->first : kMainTable;
}

HostProfile Layout::profile_of(std::string name, std::string site) const {
  const auto own = labels.find(name);
  return {std::move(name), std::move(site), own != labels.end() ? own->second : Labels{}};
}

std::string LayoutChange::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.byte(static_cast<unsigned>(kind));
  if (kind == Kind::kLabel) {
    out.text(host);
    for (const LabelChange& label : labels) out.text(label.text());
    return bytes;
  }
  if (kind != Kind::kStage) out.number(staged_at);
  if (kind <= Kind::kWiden || kind == Kind::kPlace) out.text(selector.text());
  if (kind == Kind::kPlace) out.byte(keeps_hosts ? 1 : 0);
  if (kind > Kind::kPlace) encode_allotment(out, least);
  if (kind == Kind::kAllot) encode_allotment(out, wanted);
  if (kind == Kind::kAllot) out.number(added);
  return bytes;
}

std::string LayoutChange::in_record(Conditions conditions) const {
  const std::string bytes = encode();
  conditions.operation = TableOperation::kArrange;
  conditions.layout = bytes;
  return encode_change(conditions);
}

std::optional<LayoutChange> LayoutChange::decode(std::string_view bytes) try {
  Decoder in(bytes);
  LayoutChange change{static_cast<Kind>(in.byte())};
  require_format(change.kind <= Kind::kRelease, "the change is of an unknown kind");
  if (change.kind == Kind::kLabel) {
    change.host = decode_word(in);
    while (!in.done()) change.labels.push_back(decode_text<LabelChange>(in));
    return change;
  }
  if (change.kind != Kind::kStage) change.staged_at = in.number<std::uint64_t>();
  if (change.kind <= Kind::kWiden || change.kind == Kind::kPlace) change.selector = decode_text<Selector>(in);
  if (change.kind == Kind::kPlace) change.keeps_hosts = in.byte() != 0;
  if (change.kind > Kind::kPlace) change.least = decode_allotment(in);
  if (change.kind == Kind::kAllot) change.wanted = decode_allotment(in);
  if (change.kind == Kind::kAllot) change.added = in.number<std::uint32_t>();
  require_format(in.done(), "the change is too long");
  return change;
} catch (const FormatError&) {
  return std::nullopt;
}

std::string LayoutChange::describe() const {
  switch (kind) {
    case Kind::kStage:
      return "staged on " + selector.text();
    case Kind::kWiden:
      return "widened to " + selector.text();
    case Kind::kPromote:
      return "promoted";
    case Kind::kAbort:
      return "aborted";
    case Kind::kPlace:
      return (keeps_hosts ? "also placed on " : "placed on ") + selector.text();
    case Kind::kAllot:
    case Kind::kLimit:
    case Kind::kRelease:
      return {};
    case Kind::kLabel:
      break;
  }
  std::string text = host + " was labelled";
  for (const LabelChange& label : labels) text += ' ' + label.text();
  return text;
}

}  // namespace gracetree::classifier
