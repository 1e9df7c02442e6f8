#include "classifier/image.hpp"

#include <algorithm>

namespace gracetree::classifier {
namespace {

constexpr std::size_t kEditsAtOnce = 64;

bool is_generated(const Rule& rule, const Generator* base) {
  const std::uint32_t index = rule.key.number - 1;
  return base != nullptr && index < base->size() && rule == sealed_rule(base->key(index), rule.version);
}

bool key_before(const Edit& edit, const RuleKey& key) { return edit.key < key; }

}  // namespace

TableImage take_image(const Table& table, const Generator* base) {
  TableImage image{.capacity = table.capacity(), .base = base != nullptr ? base->spec() : GeneratorSpec{}};
  std::vector<bool> present(image.base.rules);
  table.for_each([&](const Rule& rule, Ref block) {
    const auto bytes = [&] { return static_cast<std::uint32_t>(table.domain().block_bytes(block)); };
    if (!is_generated(rule, base)) {
      image.others.push_back({Operation::kInsert, rule.key, rule.action, bytes(), rule.version});
      return;
    }
    present[rule.key.number - 1] = true;
    if (rule.version != 1) image.changed.push_back({rule.key.number - 1, rule.version, bytes()});
  });
  for (std::uint32_t index = 0; index < present.size(); ++index) {
    if (!present[index]) image.changed.push_back({index});
  }
  std::sort(image.changed.begin(), image.changed.end(),
            [](const auto& a, const auto& b) { return a.index < b.index; });
  std::sort(image.others.begin(), image.others.end(),
            [](const Edit& a, const Edit& b) { return a.key < b.key; });
  return image;
}

void for_each_difference(const Table& table, const Generator* base, const TableImage& image,
                         const std::function<void(std::span<const Edit>)>& apply) {
  // The version that each generated rule still needs, or 0 if it needs none.
  std::vector<std::uint32_t> missing(image.base.rules, 1);
  for (const auto& rule : image.changed) missing[rule.index] = rule.version;
  std::vector<bool> have_other(image.others.size());

  const auto keep = [&](const Rule& rule) {
    if (is_generated(rule, base) && missing[rule.key.number - 1] == rule.version) {
      missing[rule.key.number - 1] = 0;
      return true;
    }
    const auto other = std::lower_bound(image.others.begin(), image.others.end(), rule.key, key_before);
    if (other == image.others.end() || rule != Rule{other->key, other->action, other->version}) return false;
    have_other[other - image.others.begin()] = true;
    return true;
  };
  std::vector<RuleKey> unwanted;
  table.for_each([&](const Rule& rule, Ref) {
    if (!keep(rule)) unwanted.push_back(rule.key);
  });

  std::vector<Edit> edits;
  const auto add = [&](const Edit& edit) {
    edits.push_back(edit);
    if (edits.size() < kEditsAtOnce) return;
    apply(edits);
    edits.clear();
  };
  for (const RuleKey& key : unwanted) add({Operation::kErase, key});
  auto changed = image.changed.begin();
  for (std::uint32_t index = 0; index < missing.size(); ++index) {
    const bool resized = changed != image.changed.end() && changed->index == index;
    const std::uint32_t bytes = resized ? (changed++)->bytes : base->bytes(index);
    if (missing[index] == 0) continue;
    const Rule rule = sealed_rule(base->key(index), missing[index]);
    add({Operation::kInsert, rule.key, rule.action, bytes, rule.version});
  }
  for (std::size_t i = 0; i < image.others.size(); ++i) {
    if (!have_other[i]) add(image.others[i]);
  }
  apply(edits);
}

}  // namespace gracetree::classifier
