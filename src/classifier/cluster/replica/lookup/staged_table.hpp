// The next table, built from an image while the live one is read and edited.
//
// A line that leaves out its action or version takes them from the live rule with the same match, as that
// rule stands at the switch. The build reads the live table as it finds it. The applier passes on every match
// that it edits from before the build's first read until the switch, and those are resolved again. So the
// result does not depend on when a host built it.
#pragma once

#include <mutex>
#include <stop_token>

#include "classifier/cluster/replica/loaded_lines.hpp"
#include "classifier/cluster/replica/lookup/match_finder.hpp"
#include "gracetree/classifier/builder.hpp"

namespace gracetree::classifier {

class StagedTable {
 public:
  StagedTable(const Table& live, unsigned threads) : live_(live), threads_(threads) {}

  // On any one thread. Returns false if it was stopped or abandoned. Throws FormatError, OutOfRoom or Error.
  bool build(ImageReader& image, const std::stop_token& stop = {});

  // The rest is for the applier's thread, which alone edits the live table.

  // The rules with these matches have changed.
  void note_edited(std::span<const Match> matches);
  // Gives the heap back, at once or as soon as build() notices.
  void abandon();
  // Null unless build() has succeeded. The builder is up to date with every match that was noted.
  TableBuilder* builder();
  BlockSizes sizes() const { return tally_.sizes(); }

 private:
  // What the lines from one key on have given.
  struct Given {
    RuleKey from;
    bool action = false;
    bool version = false;
  };
  struct Piece {
    std::vector<NewRule> rules;
    std::vector<Given> given;
    std::vector<Match> shared;  // several live rules have each of these
    BlockSizes sizes;
  };

  Piece resolve_piece(const ImagePiece& encoded, MatchFinder* finder) const;
  bool resolve_backlog(std::unique_ptr<TableBuilder>& builder, const std::stop_token& stop);
  void resolve_again(TableBuilder& builder, std::span<const Match> matches);
  bool takes_from_live() const;

  const Table& live_;
  const unsigned threads_;

  // These belong to build() until it sets builder_, and then to the applier.
  std::vector<Given> given_;
  ImageTally tally_;

  std::atomic<bool> abandoned_ = false;
  std::mutex mutex_;  // Guards the next two.
  std::vector<Match> backlog_;
  std::unique_ptr<TableBuilder> builder_;
};

}  // namespace gracetree::classifier
