#include "host/segment/attachment.hpp"

#include <algorithm>

#include "host/read/sections.hpp"

namespace gracetree::host {
namespace {

void close(Attachment* attachment) {
  // The child of a fork() has none of the threads that the destructor would wait for.
  if (!attachment->tracker.segment.usable()) return;
  if (on_service_thread()) {
    std::thread([attachment] { delete attachment; }).detach();  // a thread cannot wait for itself
  } else {
    delete attachment;
  }
}

}  // namespace

std::shared_ptr<Attachment> Attachment::open(const std::filesystem::path& path, Options options) {
  options.housekeeping_cores = service_cores(options.housekeeping_cores);
  return {new Attachment(path, std::move(options)), close};
}

Attachment::Attachment(const std::filesystem::path& path, Options options)
    : tracker(path, std::move(options)) {
  if (tracker.options.housekeeping) housekeeper_.emplace(tracker);
  if (tracker.options.housekeeping || tracker.options.on_report) warden.start();
}

Attachment& Attachment::usable() {
  if (!tracker.segment.usable())
    throw Error("this domain was opened before fork(); the child must open it again");
  return *this;
}

Status Attachment::may_wait() const noexcept {
  if (!tracker.segment.usable()) return Status::invalid;
  return Sections::may_wait(tracker) ? Status::ok : Status::in_section;
}

}  // namespace gracetree::host
