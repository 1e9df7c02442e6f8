// How the lines of `rules apply` become changes.
#include "classifier/text/change_stream.hpp"

#include "../support.hpp"
#include "filled_pipe.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_literals;

// Each change as its rules' numbers, or as "-" if it is refused.
std::string changes_in(const std::string& file) {
  TextFile text(file, "a list of edits");
  std::string seen;
  for_each_change(text.blocks(), [&](const StreamedChange& change) {
    if (change.fault.empty()) {
      for (const RuleEdit& edit : change.edits) seen += std::to_string(edit.number);
    }
    seen += change.fault.empty() ? " " : "- ";
  });
  return seen;
}

std::string piped(const std::string& text) { return changes_in(FilledPipe(text).path()); }

TEST(ChangeStream, NoCutGivesAnotherEditOrHalfAChange) {
  const std::string stream = "delete 123\nbegin\ndelete 45\ndelete 67\ncommit\n";
  for (std::size_t length = 0; length <= stream.size(); ++length)
    EXPECT_THAT(piped(stream.substr(0, length)), testing::AnyOf("", "- ", "123 ", "123 - ", "123 4567 "))
        << length;
  EXPECT_EQ(piped("begin\ndelete 1\ncommit"), "1 ");
  EXPECT_EQ(changes_in(Folder().write("e", "delete 1")), "1 ");
}

TEST(ChangeStream, OneUnreadableLineCostsOnlyItsOwnChange) {
  const std::vector<std::string> lines = {"delete 1", "begin", "delete 2", "delete 3", "commit",
                                          "delete 4", "begin", "delete 5", "commit"};
  const std::vector<std::string> expected = {"- 23 4 5 ", "1 - 4 5 ",  "1 - 4 5 ",  "1 - 4 5 ", "1 - - 5 ",
                                             "1 23 - 5 ", "1 23 4 - ", "1 23 4 - ", "1 23 4 - "};
  for (const std::string& bad :
       {"block telnet"s, "start"s, "#REF!"s, "x\0"s, std::string(5000, 'x'), std::string(3 << 20, 'x')}) {
    for (std::size_t place = 0; place < lines.size(); ++place) {
      std::string stream;
      for (std::size_t line = 0; line < lines.size(); ++line)
        stream += (line == place ? bad : lines[line]) + "\r\n";
      EXPECT_EQ(changes_in(Folder().write("e", stream)), expected[place])
          << bad.substr(0, 20) << " at " << place;
    }
  }
}

TEST(ChangeStream, AnEditWithAMistakeHoldsNoLaterOneBack) {
  EXPECT_EQ(piped("delte 1\ndelete 2\nreplace 3 action #N/A\ndelete 4\ncommit\n"), "- 2 - 4 - ");
}

TEST(ChangeStream, ABeginThatIsJoinedToACommentLetsNoEditThrough) {
  for (const std::string joined : {"# ticket 4711begin", "# done BEGIN ",
                                   "#\xEF\xBB\xBF"
                                   "begin # why"}) {
    const std::string rest = joined + "\ndelete 2\ndelete 3\ncommit\ndelete 4\n";
    EXPECT_EQ(piped(rest), "- 4 ") << joined;
    EXPECT_EQ(piped("delete 1 " + rest), "1 - 4 ") << joined;
    EXPECT_EQ(piped("delte 1 " + rest), "- - 4 ") << joined;
    EXPECT_EQ(piped("begin\ndelete 1\ncommit " + rest), "1 - 4 ") << joined;
  }
  EXPECT_EQ(piped("replace 1 comment INC4711begin\ndelete 2\ncommit\ndelete 4\n"), "1 - 4 ");
}

TEST(ChangeStream, ARemarkThatEndsInBeginChangesNoVerdict) {
  EXPECT_EQ(piped("# begin\ndelete 1\ndelte 2\ndelete 3\n"), "1 - 3 ");
  EXPECT_EQ(piped("# begin\ndelete 1\nbegin # begin\ndelete 2\ndelete 3\ncommit\n"), "1 23 ");
}

TEST(ChangeStream, AWriterThatWaitsAfterSuchARemarkGetsItsVerdict) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  LineBlocks blocks(ends[0], "a pipe", "# begin\ndelete 1\n");
  ASSERT_EQ(write(ends[1], "#", 1), 1);
  int changes = 0;
  for_each_change(blocks, [&](const StreamedChange& change) {
    EXPECT_EQ(change.fault, "");
    if (++changes == 1) close(ends[1]);
  });
  close(ends[0]);
  EXPECT_EQ(changes, 1);
}

TEST(ChangeStream, AMisspeltBeginWithNoCommitLetsNoEditThrough) {
  EXPECT_EQ(piped("delete 1\nbgin\ndelete 2\ndelete 3\n"), "1 - - - ");
  EXPECT_EQ(piped("start\ndelete 1\nbegin\ndelete 2\ncommit\ndelete 3\n"), "- - 2 3 ");
  std::string stream = "start\n";
  for (int line = 0; line < 100'010; ++line) stream += "delete 1\n";
  const std::string seen = changes_in(Folder().write("e", stream));
  EXPECT_EQ(std::ranges::count(seen, '-'), 100'011);
  EXPECT_EQ(std::ranges::count(seen, '1'), 0);
}

TEST(ChangeStream, EditsBetweenTwoStrayLinesOrBeforeACutAreRefused) {
  EXPECT_EQ(piped("start\ndelete 1\nend\nbegin\ndelete 2\ncommit\n"), "- - - 2 ");
  EXPECT_EQ(piped("start\ndelete 1\ndelete 2"), "- - - ");
}

}  // namespace
}  // namespace gracetree::classifier
