#include "classifier/cluster/client/receipts.hpp"

#include <fmt/format.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/table/directory.hpp"
#include "gracetree/classifier/sets.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kTooLarge =
    "the change's new blocks would pass retired_limit_bytes, or its record is too long; make it in parts";

std::string describe(Rejection rejection, std::uint64_t revision) {
  switch (rejection) {
    case Rejection::kExists:
      return "the table already has this rule";
    case Rejection::kAbsent:
      return "there is no such rule";
    case Rejection::kAmbiguous:
      return "several rules have this number; give the match of the one that you mean";
    case Rejection::kNoRoom:
      return "the table has no room";
    case Rejection::kOverQuota:
      return "the table would pass its quota";
    case Rejection::kOtherRevision:
      return fmt::format("the table is at revision {}", revision);
    case Rejection::kOvertaken:
      return "another load came first";
    case Rejection::kOutgrown:
      return "the rule was given a larger block while the change was on its way; send it again";
    case Rejection::kNoTable:
      return "there is no such table";
    case Rejection::kTableExists:
      return "a table has that name already";
    case Rejection::kTooManyTables:
      return fmt::format(
          "a cluster has at most {} tables beside main, or {} until `gracetree upgrade finish`, and a "
          "rollout counts as one",
          kMaxNamedTables, kMaxFullSlotTables);
    case Rejection::kTooManyCounters:
      return fmt::format("at most {} rules may have counters, in all the tables together", kMaxCounters);
    case Rejection::kInRollout:
      return "the table is in a rollout; first end it with `gracetree rules rollout promote` or `abort`";
    case Rejection::kNoRollout:
      return "the table is in no rollout";
    case Rejection::kTooManyLabels:
      return fmt::format(
          "a host has at most {} labels, a rollout {} selectors of {} bytes together, a placement a selector "
          "of {} bytes, and all labels {} KiB together",
          kMaxLabelsOfHost, kMaxSelectorsOfRollout, Layout::kMostBytesOfRollout,
          Layout::kMostBytesOfPlacement, Layout::kMostBytesOfLabels >> 10);
    case Rejection::kAborted:
      return "the last load was staged and then aborted, so there is none to undo; `gracetree rules history` "
             "shows earlier revisions";
    case Rejection::kSessionEnded:
      return "the writer's session has ended; send the change again";
    case Rejection::kChanged:
      return fmt::format("the rule has changed since that revision; the table is now at {}", revision);
    case Rejection::kTooOld:
      return fmt::format(
          "that revision is too old to tell whether the rule has changed; read the rule again, at revision "
          "{} or later",
          revision);
    case Rejection::kNoSet:
      return "a rule names a set that does not exist; see `gracetree sets list`";
    case Rejection::kSetExists:
      return "a set has that name already";
    case Rejection::kSetInUse:
      return "a rule names the set";
    case Rejection::kTooManySets:
      return fmt::format("a cluster has at most {} sets", kMaxSets);
    default:
      return "the change is not valid";
  }
}

}  // namespace

ChangeReceipt refusal(Rejection rejection, std::uint64_t revision, std::string reason) {
  return {.effect = Effect::kRefused,
          .rejection = rejection,
          .outcome = cluster::Outcome::kRejected,
          .revision = revision,
          .reason = reason.empty() ? describe(rejection, revision) : std::move(reason)};
}

void name_side(ChangeReceipt& receipt) {
  if (receipt.side)
    receipt.reason =
        fmt::format("on the {} side of the rollout, {}", to_string(*receipt.side), receipt.reason);
}

ChangeReceipt interpret_load(const cluster::LoadReceipt& receipt) {
  switch (receipt.outcome) {
    case cluster::LoadOutcome::kSwitched:
      return RuleClient::interpret({cluster::Outcome::kOk, receipt.position, receipt.verdict});
    case cluster::LoadOutcome::kRejected:
      return RuleClient::interpret({cluster::Outcome::kRejected, receipt.position, receipt.verdict});
    case cluster::LoadOutcome::kRefused:
      return {.effect = Effect::kRefused,
              .rejection = rejection_of(receipt.verdict),
              .outcome = receipt.refusal,
              .reason = receipt.reason};
    default:
      return {.reason = receipt.reason};
  }
}

ChangeReceipt RuleClient::interpret(const cluster::Receipt& receipt) {
  if (receipt.outcome == cluster::Outcome::kOk) {
    return {.effect = Effect::kApplied,
            .outcome = cluster::Outcome::kOk,
            .revision = receipt.verdict.value,
            .position = receipt.position};
  }
  if (receipt.outcome == cluster::Outcome::kUnknown && rejection_of(receipt.verdict) == Rejection::kNotHeld) {
    return {.position = receipt.position,
            .reason = "the table has left this host, and only those that hold it know the verdict"};
  }
  if (receipt.outcome == cluster::Outcome::kRejected) {
    ChangeReceipt rejected = refusal(rejection_of(receipt.verdict), receipt.verdict.value);
    rejected.edit = failed_edit_of(receipt.verdict);
    rejected.position = receipt.position;
    rejected.side = failed_side_of(receipt.verdict);
    name_side(rejected);
    return rejected;
  }
  return {.effect = receipt.outcome == cluster::Outcome::kUnknown ? Effect::kUnknown : Effect::kRefused,
          .outcome = receipt.outcome,
          .position = receipt.position,
          .reason = std::string(receipt.outcome == cluster::Outcome::kTooLarge
                                    ? kTooLarge
                                    : cluster::describe(receipt.outcome))};
}

}  // namespace gracetree::classifier
