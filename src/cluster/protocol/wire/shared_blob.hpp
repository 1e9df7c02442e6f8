// Bytes of any length that can stay in the frame which brought them. They are encoded as a Blob is.
#pragma once

#include <string_view>
#include <utility>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

class SharedBlob {
 public:
  SharedBlob() = default;
  explicit SharedBlob(std::string_view bytes) : own_(bytes) {}
  /// `part` lies in `frame`.
  SharedBlob(Frame frame, std::string_view part) : frame_(std::move(frame)), part_(part) {}

  [[nodiscard]] std::string_view view() const { return frame_ ? part_ : std::string_view(own_); }

  /// The bytes, to be changed. Shared ones are copied first.
  std::string& edit() {
    if (frame_) *this = SharedBlob(part_);
    return own_;
  }

  /// Lets later copies of this object share its bytes.
  void share() {
    if (frame_) return;
    frame_ = std::make_shared<const std::string>(std::exchange(own_, {}));
    part_ = *frame_;
  }

 private:
  std::string own_;  ///< Empty if there is a frame.
  Frame frame_;
  std::string_view part_;
};

}  // namespace gracetree::protocol
