// Sends this member's files to the members that ask, and on a coordinator tells hosts whom to ask.
#pragma once

#include "cluster/files/file_fetcher.hpp"
#include "cluster/files/source_tree.hpp"

namespace gracetree::cluster {

class FileServer {
 public:
  FileServer(Context& context, FileStore& store, FileFetcher& fetcher);
  ~FileServer();

  /// Answers FileQuestion::kSource.
  std::string choose_source(std::string_view question);

 private:
  using Clock = std::chrono::steady_clock;

  struct Tree {
    SourceTree sources;
    Clock::time_point asked;
  };

  void serve(MemberIndex to, Stream& stream);

  Context& context_;
  FileStore& store_;
  FileFetcher& fetcher_;
  std::map<std::pair<FileId, std::string>, Tree> trees_;  // One for each site.
  StopFlag stop_;
  Workers workers_{32};
};

}  // namespace gracetree::cluster
