// Judges read sections against the ledger, and keeps the two in step.
//
// A section is judged once its end is in its stream. Its stamps were read from the clock before that, so the
// log holds every event that they cover, and no paused producer can make the checker wait.
//
// After a lap over all streams that began at time T, every unjudged section that had begun was still open at
// T or later. So history before T is dropped: to have read a version freed by then is itself a violation.
#pragma once

#include <unordered_map>
#include <vector>

#include "input.hpp"
#include "pins.hpp"
#include "verdict.hpp"
#include "version_history.hpp"

namespace checker {

class Judge {
 public:
  explicit Judge(Input& input);

  /// Judges all that has arrived, and returns the number of records and events.
  std::uint64_t lap();
  bool finished() const { return finished_; }
  const Verdict& verdict() const { return verdict_; }

 private:
  struct Section {
    StreamId stream;
    Time began;
    Time open_until;  // it was certainly still open at this time
    Time read_by;     // its reads were over by this time
    Time horizon;     // at open_until
    bool cut_short;
  };
  struct Notice {
    Time time = 0;
    Time horizon = 0;
  };

  Time now() const { return ledger_.horizon().now(); }
  void follow_log();
  void process_dead(std::uint64_t process);
  void end_stream(StreamId stream);
  void judge_ended(StreamId stream, std::uint64_t written);
  void judge(const Section& section, std::uint64_t first, std::uint64_t last);
  void judge_read(const Section& section, const Record& read);
  std::string name(const Section& section) const;

  Input& input_;
  Verdict verdict_;
  VersionHistory ledger_;
  Pins pins_{ledger_, verdict_};
  std::vector<std::uint64_t> seen_;                  // each stream's records_written at the last look
  std::unordered_map<std::uint64_t, Notice> dying_;  // by process
  bool finished_ = false;
};

}  // namespace checker
