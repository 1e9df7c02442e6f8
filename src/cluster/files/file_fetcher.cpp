#include "cluster/files/file_fetcher.hpp"

#include <numeric>

#include "cluster/files/background.hpp"
#include "cluster/files/wire.hpp"
#include "host/os/bulk_work.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr std::size_t kOriginsKept = 8;
constexpr auto kPoll = 20ms;
constexpr milliseconds kFirstPause = 10ms;
constexpr milliseconds kLongestPause = 500ms;
constexpr auto kDiskRetryPause = 2s;
constexpr auto kDetourKept = 5s;
/// A coordinator that has cost this long and given no answer is asked last for a while. It then gets its
/// share of the hosts back.
constexpr auto kCostlySilence = 100ms;
constexpr auto kSilenceKept = 30s;
constexpr auto kCoordinatorsHeadStart = 600ms;
/// A source that sends no frame for this long is left. It doubles after each, for the sake of slow links.
/// At the longest, or if this member's own link is slow, a source is kept for as long as bytes come.
constexpr milliseconds kFirstSilence = 1500ms;
constexpr milliseconds kLongestSilence = 24s;
/// How long a source may say that it is itself waiting. Hosts deep in a tree wait longer, so that the one
/// below the fault moves first and takes the others with it.
constexpr milliseconds kCoordinatorWait = 2s;
constexpr milliseconds kHostWait = 6s;
constexpr milliseconds kWaitPerLevel = 1s;
/// A fetch in the background runs at this rate, or faster if it would otherwise take longer than this.
constexpr std::uint64_t kBackgroundBytesPerMillisecond = 4000;
constexpr milliseconds kLongestBackgroundFetch = 40s;
/// Enough to climb from the bottom of a tree to its coordinator.
constexpr int kSourcesPerTree = 14;
/// These two bound a reader's memory. Each read takes a thread, and each bypass a connection.
constexpr std::size_t kChunksPerRead = 16;
constexpr std::size_t kChunksPerBypass = 128;
constexpr auto kReadPoll = 100ms;
constexpr auto kBypassPause = 100ms;

/// The copy could not be written. It is no fault of the source's.
class WriteFailure : public Error {
 public:
  using Error::Error;
};

}  // namespace

/// Takes chunks of one file from one member after another.
class FileFetcher::Download {
 public:
  Download(FileFetcher& owner, const FileId& id) : owner_(owner), context_(owner.context_), id_(id) {}
  virtual ~Download() = default;
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

 protected:
  [[nodiscard]] virtual bool is_unwanted() = 0;
  [[nodiscard]] virtual bool is_done() const = 0;
  [[nodiscard]] virtual Pace pace() const = 0;
  virtual std::vector<std::uint32_t> choose_chunks(Manifest manifest) = 0;
  /// False if those are not the chunk's bytes.
  virtual bool take_chunk(std::uint32_t index, std::string_view bytes) = 0;
  virtual void note_part(Clock::time_point came_at) = 0;
  virtual void after_source() {}

  [[nodiscard]] bool is_over() { return is_unwanted() || is_done(); }
  void try_sources() {
    detour_ = owner_.detour_of(id_);
    if (detour_ && try_source(*detour_, kHostWait)) return;
    context_.is_coordinator() ? try_coordinators() : try_trees();
  }

  /// A member that keeps no copy must not be named as a source for others, so it joins no tree.
  void try_sources_outside_trees() {
    for (const MemberIndex coordinator : owner_.coordinators_to_ask()) {
      if (try_source(coordinator, 0ms)) return;
    }
    if (const MemberId parent = owner_.parent_; !context_.coordinators().is_one(parent))
      try_source(parent, kHostWait);
  }

  void complain(const std::string& problem) {
    if (!std::exchange(complained_, true))
      context_.log.warn("fetching file {:.12}: {}", to_hex(id_.digest), problem);
  }

  FileFetcher& owner_;
  Context& context_;
  const FileId id_;

 private:
  [[nodiscard]] bool has_new_detour() const { return !detour_ && owner_.detour_of(id_); }

  /// A coordinator waits only for those with lower ids, so no two wait for each other.
  void try_coordinators() {
    const auto coordinators = context_.coordinators();
    const auto origin = owner_.origin_of(id_);
    if (origin && coordinators.is_one(*origin) && try_source(*origin, 0ms)) return;
    for (auto before = coordinators.all().rbegin(); before != coordinators.all().rend(); ++before) {
      if (*before < context_.id() && try_source(*before, kCoordinatorWait)) return;
    }
    if (origin && !coordinators.is_one(*origin) && try_source(*origin, 0ms)) return;
    for (const MemberId after : coordinators.all()) {
      if (after > context_.id() && try_source(after, 0ms)) return;
    }
    // A host may have the only sound copy of a chunk.
    try_next_host();
  }

  void try_next_host() {
    if (const auto hosts = context_.directory().hosts(); !hosts.empty())
      try_source(hosts[rounds_++ % hosts.size()].id, 0ms);
  }

  void try_trees() {
    is_cut_off_ = true;
    for (const MemberIndex coordinator : owner_.coordinators_to_ask()) {
      if (try_tree(coordinator)) return;
    }
    // Not at once: the news of a load may have reached this host just before the coordinators.
    if (Clock::now() - began_ < kCoordinatorsHeadStart) return;
    if (const MemberId parent = owner_.parent_;
        !context_.coordinators().is_one(parent) && try_source(parent, kHostWait))
      return;
    if (const auto origin = owner_.origin_of(id_); origin && try_source(*origin, 0ms)) return;
    if (is_cut_off_) try_next_host();  // The parent's disk may hang.
  }

  bool try_tree(MemberIndex coordinator) {
    MemberId source = context_.id();
    for (int tries = 0; tries < kSourcesPerTree && source != coordinator && !has_new_detour(); ++tries) {
      const auto asked_at = Clock::now();
      const Requests::Reply reply = ask_for_source(coordinator, source);
      owner_.note_silence(coordinator, !reply && Clock::now() - asked_at >= kCostlySilence);
      if (reply) is_cut_off_ = false;
      if (!reply || reply->empty()) return false;
      std::string_view in = *reply;
      source = take<MemberIndex>(in);
      if (try_source(source, kHostWait + take<std::uint32_t>(in) * kWaitPerLevel)) return true;
    }
    return false;
  }

  Requests::Reply ask_for_source(MemberIndex coordinator, MemberId failed) {
    auto asked = ask_about_files(
        context_, coordinator,
        pack(FileQuestion::kSource) + pack_id(id_) + pack(context_.id(), failed) + context_.member().site);
    for (const auto deadline = Clock::now() + kFileQuestionTimeout + context_.requests.allowance(coordinator);
         asked.wait_for(kPoll) != std::future_status::ready;) {
      if (is_unwanted() || Clock::now() > deadline) return std::nullopt;
    }
    return asked.get();
  }

  /// Takes what the source has, or gets within `wait` of the last. True if nothing more is to be done.
  bool try_source(MemberIndex source, milliseconds wait) {
    if (is_over()) return true;
    const auto should_cancel = [this, source] {
      return is_unwanted() || has_new_detour() ||
             (context_.options.link_up && !context_.options.link_up(source));
    };
    if (source == context_.id() || should_cancel()) return false;
    heard_at_ = Clock::now();
    // TCP's slow start needs about twice the round trips of a handshake to carry a first chunk.
    slow_start_ = 2 * context_.transport.slowness().handshake_allowance(source);
    // Every other copy of a new load comes through its origin's link, so no source can be quicker.
    is_from_host_ = !context_.coordinators().is_one(source);
    is_only_source_ = is_from_host_ && source == owner_.origin_of(id_) && context_.is_coordinator();
    try {
      if (!tls_) tls_.emplace(context_.config.credentials_of(context_.self));
      const auto stream = context_.transport.open_stream(source, StreamKind::kFile, *tls_,
                                                         Clock::now() + kFirstSilence, should_cancel);
      receive_file(*stream, wait, should_cancel);
    } catch (const WriteFailure&) {
      throw;
    } catch (const std::runtime_error& error) {
      // Others usually step in at once, so only a failure that lasts is worth a line.
      if (Clock::now() - began_ > kHostWait && !is_unwanted())
        complain(fmt::format("{} does not send it: {}", context_.directory().name_of(source), error.what()));
      if (has_manifest_ && Clock::now() - heard_at_ >= silence_ && silence_ < kLongestSilence) {
        if (longest_part_ > 0) owner_.own_link_.note_slow_source(Clock::now());
        silence_ = std::min(2 * silence_, kLongestSilence);
        longest_part_ = 0;
      }
    }
    after_source();
    return is_over();
  }

  void receive_file(Stream& stream, milliseconds wait, const ShouldCancel& should_cancel) {
    const auto send = [&](FileFrame type, std::string_view body) {
      stream.send(static_cast<std::uint8_t>(type), body, {}, Clock::now() + silence_);
    };
    const Pace asked = pace();
    send(FileFrame::kWant, pack_id(id_) + pack(static_cast<std::uint8_t>(wait != 0ms),
                                               static_cast<std::uint8_t>(asked != Pace::kBackground),
                                               static_cast<std::uint8_t>(is_cut_off_)));
    const auto listed = receive(stream, FileFrame::kManifest, wait);
    if (!listed) return;
    Manifest manifest = Manifest::decode(*listed);
    if (manifest.id() != id_) throw Malformed("it sent another file's list of chunks");
    has_manifest_ = true;

    const std::vector<std::uint32_t> missing = choose_chunks(std::move(manifest));
    std::string request;
    for (const std::uint32_t index : missing) put(request, index);
    send(FileFrame::kChunks, request);
    for (const std::uint32_t index : missing) {
      // A fetch that has become urgent asks again, so that its next source hurries too.
      if (should_cancel() || pace() != asked) return;
      const auto awaited_at = Clock::now();
      const auto chunk = receive(stream, FileFrame::kChunk, wait);
      if (!chunk) continue;
      owner_.own_link_.note_chunk(chunk->size(), heard_at_ - awaited_at, heard_at_);
      if (!take_chunk(index, *chunk)) throw Malformed("it sent a wrong chunk");
      longest_part_ = 0;
      if (asked == Pace::kBackground) rest_after(chunk->size());
    }
  }

  void rest_after(std::uint64_t bytes) const {
    const auto longest = static_cast<std::uint64_t>(kLongestBackgroundFetch.count());
    owner_.stop_.sleep(
        milliseconds(std::min(bytes / kBackgroundBytesPerMillisecond, longest * bytes / id_.bytes)));
  }

  /// Empty if the source lacks it.
  std::optional<std::string_view> receive(Stream& stream, FileFrame expected, milliseconds wait) {
    for (const auto began = Clock::now();;) {
      const Frame frame = receive_frame(stream);
      heard_at_ = Clock::now();
      const auto type = static_cast<FileFrame>(frame.type);
      if (type == expected) return frame.body;
      if (type == FileFrame::kMissing) return std::nullopt;
      if (type != FileFrame::kWaiting) throw Malformed("a frame out of turn");
      std::string_view body = frame.body;
      const auto part_came_at = heard_at_ - milliseconds(take<std::uint32_t>(body));
      note_part(part_came_at);
      if (heard_at_ - (context_.is_coordinator() ? std::max(began, part_came_at) : began) > wait)
        throw Error("it gets nothing either");
    }
  }

  Frame receive_frame(Stream& stream) {
    return stream.receive([this, began = Clock::now()](std::size_t bytes) {
      if (bytes > longest_part_) {
        longest_part_ = bytes;
        if (is_from_host_) owner_.host_sent_at_ = Clock::now();
        note_part(Clock::now());
      }
      const auto now = Clock::now();
      return (silence_ < kLongestSilence && !is_only_source_ && !owner_.own_link_.is_slow(now) ? began
                                                                                               : now) +
             silence_ + (bytes > 0 ? slow_start_ : 0ms);
    });
  }

  std::optional<TlsSource> tls_;
  bool is_cut_off_ = false;            // No coordinator has answered in this round.
  std::optional<MemberIndex> detour_;  // As of this round's start.
  milliseconds silence_ = kFirstSilence;
  milliseconds slow_start_{};  // What a distant source gets beyond that, for a frame that has begun.
  // Of the chunk that is due. Only more is progress, or a source that always breaks off would be waited for.
  std::size_t longest_part_ = 0;
  const Clock::time_point began_ = Clock::now();
  Clock::time_point heard_at_;
  std::size_t rounds_ = 0;
  bool has_manifest_ = false;
  bool is_from_host_ = false;
  bool is_only_source_ = false;
  bool complained_ = false;
};

/// Gives the store a whole copy of one file.
class FileFetcher::Fetch final : public Download {
 public:
  using Download::Download;

  void run() {
    for (auto pause = kFirstPause; !is_over(); pause = std::min(2 * pause, kLongestPause)) {
      try {
        round();
      } catch (const WriteFailure& failure) {
        complain(fmt::format("{}; using memory meanwhile", failure.what()));
        medium_ = FileStore::Medium::kMemory;
        if (store_.is_whole(id_)) owner_.stop_.sleep(kDiskRetryPause);
      } catch (const std::exception& error) {
        complain(error.what());
      }
      if (!is_over()) owner_.stop_.sleep(pause);
    }
  }

 private:
  bool is_unwanted() override { return owner_.stop_.raised() || !store_.is_pinned(id_); }
  [[nodiscard]] bool is_done() const override { return owner_.is_done(id_); }
  [[nodiscard]] Pace pace() const override { return owner_.pace_of(id_); }
  void note_part(Clock::time_point came_at) override { owner_.note_part(id_, came_at); }

  /// `step` is given a function to call between its calls to the disk, which says whether to stop.
  template <typename Step>
  auto on_disk(Step step) {
    const DiskWatch::Work work(owner_.disk_);
    try {
      return step([&] {
        work.note_progress();
        return is_unwanted();
      });
    } catch (const Error& error) {
      arrival_.reset();
      throw WriteFailure(error.what());
    }
  }

  void round() {
    if (on_disk([this](const auto& should_stop) { return store_.verify(id_, should_stop); })) {
      arrival_.reset();
      if (!is_over()) move_to_disk();
    } else {
      try_sources();
    }
  }

  void move_to_disk() {
    medium_ = FileStore::Medium::kDisk;
    if (auto manifest = store_.manifest(id_)) begin(std::move(*manifest));
    after_source();
  }

  void begin(Manifest manifest) {
    on_disk([&](const auto& should_stop) {
      arrival_.emplace(store_, std::move(manifest), medium_);
      if (pace() == Pace::kAheadOfDisk) arrival_->run_ahead();
      arrival_->take_local_chunks(should_stop);
    });
  }

  std::vector<std::uint32_t> choose_chunks(Manifest manifest) override {
    if (!arrival_) begin(std::move(manifest));
    if (pace() == Pace::kAheadOfDisk) arrival_->run_ahead();
    std::vector<std::uint32_t> missing;
    for (std::uint32_t index = 0; index < arrival_->copy().manifest().chunks().size(); ++index) {
      if (!arrival_->copy().is_sound(index)) missing.push_back(index);
    }
    return missing;
  }

  bool take_chunk(std::uint32_t index, std::string_view bytes) override {
    return on_disk([&](const auto&) { return arrival_->add(index, bytes); });
  }

  void after_source() override {
    if (!arrival_ || !arrival_->copy().is_whole()) return;
    on_disk([this](const auto& should_stop) {
      const bool caught_up = arrival_->catch_up([&] {
        note_part(Clock::now());  // Whoever waits for the flush must see progress.
        return should_stop();
      });
      if (!caught_up) return;
      arrival_->finish();
      arrival_.reset();
    });
  }

  FileStore& store_ = owner_.store_;
  std::optional<FileStore::Arrival> arrival_;
  FileStore::Medium medium_ = FileStore::Medium::kDisk;
};

/// Waits for a file to be fetched, and tells the caller of stalls.
class FileFetcher::Wait {
 public:
  Wait(FileFetcher& owner, const FileId& id, Pace pace, OnStall on_stall)
      : owner_(owner), id_(id), pace_(pace), on_stall_(std::move(on_stall)) {}

  void until(const std::function<bool()>& reached) {
    for (moved_at_ = Clock::now();;) {
      tell_of_stall();
      const std::uint64_t seen = owner_.store_.arrivals();
      if (reached()) return;
      owner_.fetch(id_, pace_);
      owner_.store_.await_arrival(seen, kPoll);
    }
  }

  void note_progress(Clock::time_point time) { moved_at_ = std::max(moved_at_, time); }

  void tell_of_stall() {
    if (const std::uint64_t now = owner_.store_.arrivals(id_); std::exchange(arrived_, now) != now)
      note_progress(Clock::now());
    note_progress(owner_.part_came_at(id_));
    on_stall_(std::chrono::duration_cast<milliseconds>(Clock::now() - moved_at_));
  }

 private:
  FileFetcher& owner_;
  const FileId id_;
  const Pace pace_;
  const OnStall on_stall_;
  std::uint64_t arrived_ = 0;
  Clock::time_point moved_at_;
};

/// Reads one file in order, and never waits for the disk without limit. Another thread reads the store. While
/// the disk hangs, the next few chunks come straight from other members, and are not stored.
class FileFetcher::Reader final : public Download {
 public:
  Reader(FileFetcher& owner, const FileId& id, OnStall on_stall, Pace pace)
      : Download(owner, id), pin_(owner.store_.pin(id)), wait_(owner, id, pace, std::move(on_stall)) {}

  /// Empty at the end.
  std::string next() {
    if (offset_ == id_.bytes) return {};
    wait_.until([this] {
      if (chunks_.empty()) read_store();
      if (chunks_.empty() && owner_.disk_hangs()) bypass_disk();
      excuse_own_read();
      return !chunks_.empty();
    });
    std::string chunk = std::move(chunks_.front());
    chunks_.pop_front();
    ++index_;
    offset_ += chunk.size();
    return chunk;
  }

  [[nodiscard]] std::uint64_t offset() const { return offset_; }

 private:
  using Chunks = std::deque<std::string>;

  static Chunks read_chunks(FileFetcher& owner, const FileId& id, std::uint32_t index) {
    const DiskWatch::Work work(owner.disk_);
    Chunks chunks;
    for (; chunks.size() < kChunksPerRead; work.note_progress()) {
      auto chunk = owner.store_.read(id, index++);
      if (!chunk) break;
      chunks.push_back(std::move(*chunk));
    }
    return chunks;
  }

  void read_store() {
    if (!reading_.valid()) {
      if (!owner_.store_.has_copy(id_)) return;
      std::packaged_task<Chunks()> read(std::bind_front(read_chunks, std::ref(owner_), id_, index_));
      auto result = read.get_future();
      if (!owner_.readers_.start("gt-read", std::move(read))) {
        if (!owner_.disk_hangs()) chunks_ = read_chunks(owner_, id_, index_);
        return;
      }
      reading_ = std::move(result);
      reading_from_ = index_;
    }
    while (reading_.wait_for(kReadPoll) != std::future_status::ready) {
      if (owner_.disk_hangs()) return;
    }
    if (Chunks read = reading_.get(); reading_from_ == index_) chunks_ = std::move(read);
  }

  void bypass_disk() {
    try_sources();
    if (failure_) std::rethrow_exception(failure_);
    if (chunks_.empty()) owner_.stop_.sleep(kBypassPause);
    if (!chunks_.empty()) complain("the disk does not answer; reading from other members meanwhile");
  }

  /// A caller gives up a stalled copy as damaged, and this may be the last.
  void excuse_own_read() {
    if (reading_.valid()) wait_.note_progress(Clock::now() + kDiskHangsAfter);
  }

  void note_part(Clock::time_point came_at) override { wait_.note_progress(came_at); }

  bool is_unwanted() override {
    excuse_own_read();
    try {
      if (!failure_) wait_.tell_of_stall();
    } catch (...) {
      failure_ = std::current_exception();  // try_source() would blame the source.
    }
    return failure_ || owner_.stop_.raised() || !owner_.disk_hangs();
  }
  [[nodiscard]] bool is_done() const override { return !chunks_.empty(); }
  [[nodiscard]] Pace pace() const override { return Pace::kFull; }

  std::vector<std::uint32_t> choose_chunks(Manifest manifest) override {
    manifest_ = std::move(manifest);
    std::vector<std::uint32_t> indices(std::min(manifest_.chunks().size() - index_, kChunksPerBypass));
    std::iota(indices.begin(), indices.end(), index_);
    return indices;
  }

  bool take_chunk(std::uint32_t index, std::string_view bytes) override {
    if (digest_of(bytes) != manifest_.chunks()[index].digest) return false;
    if (index != index_ + chunks_.size()) return true;
    chunks_.emplace_back(bytes);
    note_part(Clock::now());
    return true;
  }

  const Pin pin_;
  Wait wait_;
  Chunks chunks_;  // From index_ on, which begins at offset_.
  std::uint32_t index_ = 0;
  std::uint64_t offset_ = 0;
  std::future<Chunks> reading_;
  std::uint32_t reading_from_ = 0;
  Manifest manifest_;  // These two are for bypass_disk().
  std::exception_ptr failure_;
};

/// Each fetch asks for half as many chunks as have been read in a row, so little is fetched in vain.
class FileFetcher::PartReader final : public Download {
 public:
  PartReader(FileFetcher& owner, const FileId& id, OnStall on_stall)
      : Download(owner, id), on_stall_(std::move(on_stall)) {}

  ~PartReader() override { context_.log.info("fetched {} of the file's {} bytes", fetched_, id_.bytes); }

  void seek(std::uint64_t bytes_left) {
    if (bytes_left > id_.bytes) throw Malformed("a part lies before the start of its file");
    offset_ = id_.bytes - bytes_left;
    if (!is_done()) read_in_a_row_ = 0;
  }

  /// Empty at the end.
  std::string next() {
    if (offset_ == id_.bytes) return {};
    for (moved_at_ = Clock::now(); !is_done();) {
      try_sources_outside_trees();
      if (failure_) std::rethrow_exception(failure_);
      if (!is_done() && !owner_.stop_.sleep(kBypassPause)) throw Error("the agent is stopping");
    }
    const std::uint32_t index = index_at_offset();
    chunks_.erase(chunks_.begin(), chunks_.find(index));
    std::string rest = chunks_.at(index).substr(offset_ - manifest_.chunks()[index].offset);
    offset_ += rest.size();
    ++read_in_a_row_;
    return rest;
  }

 private:
  [[nodiscard]] std::uint32_t index_at_offset() const {
    const auto after = std::ranges::upper_bound(manifest_.chunks(), offset_, {}, &Manifest::Chunk::offset);
    return static_cast<std::uint32_t>(after - manifest_.chunks().begin() - 1);
  }

  bool is_unwanted() override {
    try {
      if (!failure_) on_stall_(std::chrono::duration_cast<milliseconds>(Clock::now() - moved_at_));
    } catch (...) {
      failure_ = std::current_exception();  // try_source() would blame the source.
    }
    return failure_ || owner_.stop_.raised();
  }
  [[nodiscard]] bool is_done() const override {
    return !chunks_.empty() && chunks_.contains(index_at_offset());
  }
  [[nodiscard]] Pace pace() const override { return Pace::kFull; }
  void note_part(Clock::time_point came_at) override { moved_at_ = std::max(moved_at_, came_at); }

  std::vector<std::uint32_t> choose_chunks(Manifest manifest) override {
    manifest_ = std::move(manifest);
    const std::size_t wanted = std::clamp<std::size_t>(read_in_a_row_ / 2, 1, kChunksPerBypass);
    std::vector<std::uint32_t> indices(std::min(manifest_.chunks().size() - index_at_offset(), wanted));
    std::iota(indices.begin(), indices.end(), index_at_offset());
    return indices;
  }

  bool take_chunk(std::uint32_t index, std::string_view bytes) override {
    if (digest_of(bytes) != manifest_.chunks()[index].digest) return false;
    chunks_.emplace(index, bytes);
    fetched_ += bytes.size();
    note_part(Clock::now());
    return true;
  }

  const OnStall on_stall_;
  Manifest manifest_;
  std::map<std::uint32_t, std::string> chunks_;
  std::uint64_t offset_ = 0;
  std::uint64_t fetched_ = 0;
  std::size_t read_in_a_row_ = 0;
  Clock::time_point moved_at_;
  std::exception_ptr failure_;
};

bool FileFetcher::is_done(const FileId& id) const {
  return context_.is_coordinator() ? store_.is_flushed(id) : store_.is_whole(id);
}

void FileFetcher::fetch(const FileId& id, Pace pace) {
  if (is_done(id)) return;
  const std::lock_guard lock(mutex_);
  if (const auto running = fetching_.find(id); running != fetching_.end()) {
    running->second.pace = std::min(running->second.pace, pace);
    return;
  }
  if (stop_.raised()) return;
  const bool started = workers_.start("gt-fetch", [this, id] {
    work_in_background(context_);
    const host::BulkWork bulk;
    Fetch(*this, id).run();
    const std::lock_guard finished(mutex_);
    fetching_.erase(id);
  });
  if (started) fetching_.emplace(id, Fetching{pace});
}

FileFetcher::Pace FileFetcher::pace_of(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  return fetching_.at(id).pace;
}

void FileFetcher::note_part(const FileId& id, Clock::time_point came_at) {
  const std::lock_guard lock(mutex_);
  auto& latest = fetching_.at(id).part_came_at;
  latest = std::max(latest, came_at);
}

FileFetcher::Clock::time_point FileFetcher::part_came_at(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = fetching_.find(id);
  return found == fetching_.end() ? Clock::time_point{} : found->second.part_came_at;
}

bool FileFetcher::is_fetching(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  return fetching_.contains(id);
}

void FileFetcher::note_origin(const FileId& id, MemberIndex origin) {
  const std::lock_guard lock(mutex_);
  std::erase_if(origins_, [&](const auto& each) { return each.first == id; });
  origins_.emplace_back(id, origin);
  if (origins_.size() > kOriginsKept) origins_.pop_front();
}

void FileFetcher::note_detour(const FileId& id, MemberIndex through) {
  const std::lock_guard lock(mutex_);
  detour_ = {id, through, Clock::now() + kDetourKept};
}

void FileFetcher::note_silence(MemberIndex coordinator, bool silent) {
  const std::lock_guard lock(mutex_);
  asked_last_until_[coordinator] = silent ? Clock::now() + kSilenceKept : Clock::time_point{};
}

std::vector<MemberIndex> FileFetcher::coordinators_to_ask() {
  std::vector<MemberId> order = context_.coordinators().voters();
  std::rotate(order.begin(), order.begin() + context_.id() % std::ssize(order), order.end());
  const std::lock_guard lock(mutex_);
  std::stable_partition(order.begin(), order.end(), [this, now = Clock::now()](MemberIndex each) {
    return asked_last_until_[each] <= now;
  });
  return order;
}

std::optional<MemberIndex> FileFetcher::detour_of(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  return detour_.file == id && Clock::now() < detour_.until ? std::optional(detour_.through) : std::nullopt;
}

std::optional<MemberIndex> FileFetcher::origin_of(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(origins_, id, &std::pair<FileId, MemberIndex>::first);
  return found == origins_.end() ? std::nullopt : std::optional(found->second);
}

std::unique_ptr<BlockInput> FileFetcher::open(const FileId& id, OnStall on_stall,
                                              std::atomic<std::uint64_t>* consumed, Pace pace) {
  const auto reader = std::make_shared<Reader>(*this, id, std::move(on_stall), pace);
  return std::make_unique<BlockInput>([reader, consumed] {
    std::string chunk = reader->next();
    if (consumed != nullptr) *consumed = reader->offset();
    return chunk;
  });
}

std::unique_ptr<BlockInput> FileFetcher::open_parts(const FileId& id, OnStall on_stall) {
  const auto reader = std::make_shared<PartReader>(*this, id, std::move(on_stall));
  return std::make_unique<BlockInput>(std::bind_front(&PartReader::next, reader),
                                      std::bind_front(&PartReader::seek, reader));
}

void FileFetcher::await_flushed(const FileId& id, const OnStall& on_stall) {
  Wait(*this, id, Pace::kFull, on_stall).until([&] { return store_.is_flushed(id); });
}

std::future<Requests::Reply> ask_about_files(Context& context, MemberIndex coordinator,
                                             std::string question) {
  return context.requests.call_from_afar(coordinator, Service::kFiles, std::move(question),
                                         kFileQuestionTimeout);
}

}  // namespace gracetree::cluster
