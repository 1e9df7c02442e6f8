// Standard streams over functions that take or give a block at a time. The functions' exceptions reach the
// stream's user.
#pragma once

#include <functional>
#include <istream>
#include <ostream>
#include <string>

namespace gracetree::cluster {

inline constexpr std::size_t kBlockBytes = 1 << 20;

class BlockOutput : private std::streambuf, public std::ostream {
 public:
  /// The last block is passed on only by flush().
  explicit BlockOutput(std::function<void(std::string_view)> put) : std::ostream(this), put_(std::move(put)) {
    setp(block_.data(), block_.data() + block_.size());
    exceptions(badbit);
  }

 private:
  int sync() override {
    if (pptr() != pbase()) put_({pbase(), pptr()});
    setp(pbase(), epptr());
    return 0;
  }

  int overflow(int next) override {
    sync();
    return next == EOF ? 0 : sputc(static_cast<char>(next));
  }

  std::function<void(std::string_view)> put_;
  std::string block_ = std::string(kBlockBytes, '\0');
};

class BlockInput : private std::streambuf, public std::istream {
 public:
  /// An empty block ends the stream.
  explicit BlockInput(std::function<std::string()> get) : std::istream(this), get_(std::move(get)) {
    exceptions(badbit);
  }

 private:
  int underflow() override {
    block_ = get_();
    setg(block_.data(), block_.data(), block_.data() + block_.size());
    return block_.empty() ? EOF : static_cast<unsigned char>(block_.front());
  }

  std::function<std::string()> get_;
  std::string block_;
};

}  // namespace gracetree::cluster
