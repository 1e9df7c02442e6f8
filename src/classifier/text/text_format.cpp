// The grammar of a line of a rule file, and of an edit.
#include "classifier/text/grammar.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier {
namespace {

const Match& required_match(const RuleText& text) {
  if (!text.match) throw InputError("the rule has no match; write `any` for one that takes every packet");
  return *text.match;
}

bool says_more_than_match(const RuleText& text) {
  return text.action || text.version || text.details.has_notes();
}

RuleText read_rule(Fields& fields) {
  RuleText text = read_rule_text(fields);
  if (text.if_unchanged_since) throw InputError("if-unchanged-since is for an edit, and not for a rule");
  return text;
}

void add_condition(RuleEdit& edit, std::optional<std::uint64_t> revision) {
  if (edit.if_unchanged_since && revision) throw InputError("if-unchanged-since is given twice");
  if (revision) edit.if_unchanged_since = revision;
}

// How format_edit() writes a replacement that names nothing new.
bool read_next_version(Fields fields, RuleEdit& edit) {
  if (!fields.skip_word("version") || !fields.skip_word("next")) return false;
  if (fields.skip_word(kIfUnchangedSince)) add_condition(edit, read_revision(fields));
  return fields.done();
}

RuleEdit read_edit(Fields& fields, RuleEdit edit, std::string_view action_word) {
  if (edit.operation == Operation::kReplace && read_next_version(fields, edit)) return edit;
  RuleText text = read_rule_text(fields);
  add_condition(edit, text.if_unchanged_since);
  if (edit.operation == Operation::kInsert) required_match(text);
  if (edit.action && text.action) throw InputError("the action is given twice");
  if (text.action) edit.action = text.action;
  if (edit.operation == Operation::kErase) {
    if (says_more_than_match(text))
      throw InputError("a deletion takes a number, perhaps a match, and nothing else");
  } else if (text.id && !edit.action) {
    throw InputError(fmt::format("the last column, {0}, would be ignored; write `{1} {0}`, or leave it out",
                                 *text.id, action_word));
  } else if (!text.match && !edit.action && !text.details && !text.version) {
    throw InputError(fmt::format("a replacement needs a new match, a new {} or a new note", action_word));
  }
  edit.match = text.match;
  edit.version = text.version;
  edit.details = std::move(text.details);
  return edit;
}

}  // namespace

Match parse_match(std::string_view text) {
  Fields fields(text);
  const RuleText read = read_rule(fields);
  if (says_more_than_match(read))
    throw InputError("a match has no action, version or note; use parse_rule_line()");
  const Match& match = required_match(read);
  if (match.is_wide())
    throw InputError("the match is IPv6, or says more than a Match holds; use parse_rule_line()");
  return match;
}

RuleLine parse_rule_line(std::string_view text) {
  Fields fields(text);
  const std::uint32_t number = fields.at_plain_number() ? fields.rule_number() : 0;
  RuleText read = read_rule(fields);
  return {{number, required_match(read)}, read.action, read.version.value_or(0), std::move(read.details)};
}

RuleEdit parse_edit(std::string_view text) {
  Fields fields(text);
  RuleEdit edit;
  if (fields.skip_word("insert")) {
    edit.operation = Operation::kInsert;
  } else if (fields.skip_word("delete")) {
    edit.operation = Operation::kErase;
  } else if (!fields.skip_word("replace")) {
    throw InputError(
        fmt::format("expected insert, replace, delete, begin or commit, found {}", quoted(fields.rest())));
  }
  edit.number = fields.rule_number();
  return read_edit(fields, std::move(edit), "action");
}

RuleEdit parse_typed_edit(RuleEdit edit, std::span<const std::string> words) {
  std::string text;
  bool is_comment = false;
  for (const std::string& word : words) {
    // The shell has taken the quotes off a comment that is a word by itself.
    const bool has_quotes = word.size() >= 2 && word.starts_with('"') && word.ends_with('"');
    (text += is_comment && !has_quotes ? in_quotes(word) : word) += ' ';
    is_comment = !is_comment && spells(word, "comment");
  }
  Fields fields(text);
  return read_edit(fields, std::move(edit), "--action");
}

bool is_keyword(std::string_view record, std::string_view keyword) {
  Fields fields(record);
  return fields.skip_word(keyword) && fields.done();
}

bool ends_in_begin(std::string_view text) {
  constexpr std::string_view kBegin = "begin";
  const std::size_t end = text.find_last_not_of(" \t") + 1;
  return end >= kBegin.size() && spells(text.substr(end - kBegin.size(), kBegin.size()), kBegin);
}

bool resembles_edit(std::string_view record) {
  if (ends_in_begin(record)) return false;
  for (std::size_t end = 0; (end = record.find('\r', end + 1)) != std::string_view::npos;) {
    if (ends_in_begin(record.substr(0, end))) return false;
  }
  Fields fields(record);
  if (fields.skip_word("insert") || fields.skip_word("replace") || fields.skip_word("delete")) return true;
  // Any other word may be a misspelt keyword, even with a number after it.
  if (!fields.at_digit() && !fields.at_one_of("ird")) return false;
  fields.skip_any_word();
  return fields.at_plain_number();
}

}  // namespace gracetree::classifier
