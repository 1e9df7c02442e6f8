#include "host/os/bulk_work.hpp"

#include <algorithm>

namespace gracetree::host {
namespace {

// A change keeps about this many threads busy: its client's, the log's and the applier.
constexpr unsigned kMostCoresLeft = 3;

thread_local bool is_confined = false;

}  // namespace

// The thread keeps the first core and the last, since real-time readers may have all the others.
BulkWork::BulkWork() noexcept {
  const std::optional<CoreSet> own = CoreSet::own();
  if (is_confined || !own || own->count() <= 2) return;
  const unsigned count = own->count();
  during_.add(own->nth(0));
  for (unsigned index = 1 + std::min(count / 2, kMostCoresLeft); index < count; ++index)
    during_.add(own->nth(index));
  if (!during_.make_own()) return;
  before_ = own;
  is_confined = true;
}

// An operator may have moved the thread meanwhile.
BulkWork::~BulkWork() {
  if (!before_) return;
  is_confined = false;
  if (CoreSet::own() == during_) before_->make_own();
}

bool BulkWork::confines_caller() noexcept { return is_confined; }

void BulkWork::confine_caller(bool confined) noexcept { is_confined = confined; }

}  // namespace gracetree::host
