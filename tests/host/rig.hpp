// A self-checking load that uses every path of the host library, for the torture and crash tests.
// Its tally lives in the domain, so any number of threads and processes can take part and be killed.
#pragma once

#include <random>
#include <string>

#include "gracetree/gracetree.hpp"

namespace gracetree::test {

struct Tally;

class Rig {
 public:
  // Opens the domain with the rig's observer, and its handler too if the options ask for housekeeping.
  Rig(const std::string& name, const Options& options);

  const Domain& domain() const { return domain_; }

  // Each does a little, chosen by `random`.
  void read(Processor& self, std::mt19937& random);
  void write(Processor& self, std::mt19937& random);
  // Makes and ends processors, fills and empties spans, and rests long enough for seats to be parked.
  void churn(Processor& self, std::mt19937& random);
  // One checked section's worth of reads. The caller supplies the section. Async-signal-safe.
  void look(Processor& self, std::uint32_t choice, bool planted_bug = false);

  void stop();
  bool stopped() const;
  std::uint64_t writes() const;
  std::uint64_t early_frees() const;

  // Empties the table, waits for the frees, and lists whatever is wrong. Needs a housekeeper somewhere.
  std::string audit(bool after_kills);

 private:
  void observe(const Free& free);
  void change_slot(Processor& self, std::mt19937& random);
  void change_slots(Processor& self);

  std::atomic<Tally*> tally_{nullptr};
  Domain domain_;
  Kind kind_{};
};

}  // namespace gracetree::test
