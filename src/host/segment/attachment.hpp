// A process's whole presence in a domain: its view, and its threads.
#pragma once

#include "host/free/closures.hpp"
#include "host/free/kind_runner.hpp"
#include "host/free/sweeper.hpp"
#include "host/recovery/housekeeper.hpp"
#include "host/recovery/warden.hpp"

namespace gracetree::host {

class Attachment {
 public:
  // An empty path gives an anonymous domain.
  static std::shared_ptr<Attachment> open(const std::filesystem::path& path, Options options);

  // Throws Error in the child of a fork().
  Attachment& usable();
  // Whether the calling thread may wait for a grace period, and if not, why.
  Status may_wait() const noexcept;

  Tracker tracker;
  Closures closures{tracker};
  KindRunner kinds{tracker};
  Warden warden{tracker};

 private:
  Attachment(const std::filesystem::path& path, Options options);

  std::optional<Housekeeper> housekeeper_;
  Sweeper sweeper_{tracker};
};

}  // namespace gracetree::host
