#include "classifier/image.hpp"

#include <algorithm>

#include "classifier/writer.hpp"

namespace gracetree::classifier {
namespace {

bool is_generated(const Rule& rule, const Generator* base) {
  const std::uint32_t index = rule.key.number - 1;
  return base != nullptr && index < base->size() && rule == sealed_rule(base->key(index), rule.version);
}

bool key_before(const Edit& edit, const RuleKey& key) { return edit.key < key; }

// What a table holds already.
struct Holdings {
  std::vector<std::uint32_t> versions;  // of each generated rule, or 0
  std::vector<bool> others;             // whether it has each of the image's other rules
  std::vector<RuleKey> unwanted;        // its other rules that the image lacks
};

void for_each_edit(const Holdings& held, const Generator* base, const TableImage& image,
                   const ApplyEdits& apply) {
  std::vector<Edit> edits;
  const auto add = [&](const Edit& edit) {
    edits.push_back(edit);
    if (edits.size() < Writer::kEditsPrefetched) return;
    apply(edits);
    edits.clear();
  };
  for (const RuleKey& key : held.unwanted) add({Operation::kErase, key});
  for (const auto& rule : image.changed) {
    if (rule.version == 0 && held.versions[rule.index] != 0) add({Operation::kErase, base->key(rule.index)});
  }
  auto changed = image.changed.begin();
  for (std::uint32_t index = 0; index < held.versions.size(); ++index) {
    const auto* listed = changed != image.changed.end() && changed->index == index ? &*changed++ : nullptr;
    const std::uint32_t version = listed != nullptr ? listed->version : 1;
    if (version == 0 || version == held.versions[index]) continue;
    add({held.versions[index] != 0 ? Operation::kReplace : Operation::kInsert, base->key(index),
         seal(Generator::number(index), version), listed != nullptr ? listed->bytes : base->bytes(index),
         version});
  }
  for (std::size_t i = 0; i < image.others.size(); ++i) {
    if (!held.others[i]) add(image.others[i]);
  }
  apply(edits);
}

}  // namespace

TableImage take_image(const Table& table, const Generator* base) {
  TableImage image{.base = base != nullptr ? base->spec() : GeneratorSpec{}};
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
                         const ApplyEdits& apply) {
  Holdings held{std::vector<std::uint32_t>(image.base.rules), std::vector<bool>(image.others.size())};
  table.for_each([&](const Rule& rule, Ref) {
    if (is_generated(rule, base)) {
      held.versions[rule.key.number - 1] = rule.version;
      return;
    }
    const auto other = std::lower_bound(image.others.begin(), image.others.end(), rule.key, key_before);
    if (other != image.others.end() && rule == Rule{other->key, other->action, other->version}) {
      held.others[other - image.others.begin()] = true;
    } else {
      held.unwanted.push_back(rule.key);
    }
  });
  for_each_edit(held, base, image, apply);
}

void for_each_difference(const Generator* base, const TableImage& image, const ApplyEdits& apply) {
  for_each_edit({std::vector<std::uint32_t>(image.base.rules, 1), std::vector<bool>(image.others.size())},
                base, image, apply);
}

}  // namespace gracetree::classifier
