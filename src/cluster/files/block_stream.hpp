// Standard streams over functions that take or give a block at a time. The functions' exceptions reach the
// stream's user.
#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <istream>
#include <ostream>
#include <string>

namespace gracetree::cluster {

inline constexpr std::size_t kBlockBytes = 1 << 20;

class BlockOutput : private std::streambuf, public std::ostream {
 public:
  /// The last block is passed on only by finish().
  explicit BlockOutput(std::function<void(std::string_view)> put) : std::ostream(this), put_(std::move(put)) {
    setp(block_.data(), block_.data() + block_.size());
    exceptions(badbit);
  }

  /// Throws if any write has failed.
  void finish() {
    sync();
    if (fail()) throw std::runtime_error("the writer failed its stream");
  }

 private:
  int sync() override {
    // Some ways of writing a stream hide its exception, and the bytes after a failure must not pass for the
    // rest.
    if (failure_) std::rethrow_exception(failure_);
    try {
      if (pptr() != pbase()) put_({pbase(), pptr()});
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
    setp(pbase(), epptr());
    return 0;
  }

  int overflow(int next) override {
    sync();
    return next == EOF ? 0 : sputc(static_cast<char>(next));
  }

  std::function<void(std::string_view)> put_;
  std::string block_ = std::string(kBlockBytes, '\0');
  std::exception_ptr failure_;
};

class BlockInput : private std::streambuf, public std::istream {
 public:
  /// Makes the next block begin so many bytes before the end.
  using Seek = std::function<void(std::uint64_t bytes_left)>;

  /// An empty block ends the stream. With `seek`, seekg() works from the end.
  explicit BlockInput(std::function<std::string()> get, Seek seek = {})
      : std::istream(this), get_(std::move(get)), seek_(std::move(seek)) {
    exceptions(badbit);
  }

  /// Throws what the function threw, if it has. Some ways of reading a stream hide that.
  void rethrow_failure() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  int underflow() override {
    rethrow_failure();
    try {
      block_ = get_();
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
    setg(block_.data(), block_.data(), block_.data() + block_.size());
    return block_.empty() ? EOF : static_cast<unsigned char>(block_.front());
  }

  std::streampos seekoff(std::streamoff offset, seekdir from, openmode /*which*/) override {
    if (!seek_ || from != end || offset > 0) return -1;
    seek_(static_cast<std::uint64_t>(-offset));
    setg(nullptr, nullptr, nullptr);
    return 0;
  }

  std::function<std::string()> get_;
  Seek seek_;
  std::string block_;
  std::exception_ptr failure_;
};

}  // namespace gracetree::cluster
