// The Unix socket between a Loader and its agent: one connection for each load. Fields are listed in order.
#pragma once

#include <chrono>
#include <functional>

#include "cluster/io/files.hpp"
#include "cluster/io/frames.hpp"
#include "cluster/io/greeting.hpp"
#include "gracetree/cluster_loader.hpp"

namespace gracetree::cluster {

inline constexpr const char* kLoaderSocket = "loader.sock";
/// It rises with the members' own, since a load's header becomes a record that they must all judge alike.
inline constexpr std::uint32_t kLoaderWireVersion = kWireVersion;
inline constexpr std::string_view kNoLoadToRollBack = "there has been no load to roll back";

enum class LoaderFrame : std::uint8_t {
  // To the agent. The first is one of these three, each with: version (32 bits), cluster (64), member (32),
  // load (64), timeout in milliseconds (64), part (32), header.
  kLoad,  ///< Then kContents, and kEnd.
  kRollBack,
  kResume,  ///< Asks how a load ended that an earlier agent was given.
  kContents,
  kEnd,
  // To the loader.
  kProgress,  ///< LoadStep (8), done (64), total (64). At least every kLoaderHeartbeat after the contents.
  kReceipt,   ///< LoadOutcome (8), position (64), cause (32), value (64), reason.
  // Both ways.
  kConfirm,  ///< A position (64). The loader sends it back, which proves that it outlived that record.
};

inline constexpr std::chrono::milliseconds kLoaderHeartbeat{100};

/// The other end has closed the connection, or takes no more bytes.
class LinkLost : public Error {
 public:
  using Error::Error;
};

/// Blocking, for one thread.
class LoaderLink {
 public:
  /// Takes the descriptor.
  explicit LoaderLink(int socket) : socket_(socket) {}
  LoaderLink(const LoaderLink&) = delete;
  LoaderLink& operator=(const LoaderLink&) = delete;
  ~LoaderLink();

  /// Throws LinkLost if no agent listens in `folder`.
  static std::unique_ptr<LoaderLink> connect(const fs::path& folder);

  /// From now on the link also ends with the process that connected, whose children may keep the socket open.
  void watch_peer();

  /// Throws LinkLost, also once no byte has left for `limit`.
  void send(LoaderFrame type, std::string_view body, std::chrono::milliseconds limit);
  /// Empty if no whole frame came within `limit`. The body lasts until the next call. Throws LinkLost.
  std::optional<Frame> receive(std::chrono::milliseconds limit);
  /// Whether the other end is known to have closed.
  [[nodiscard]] bool has_hung_up() const;

 private:
  [[nodiscard]] bool await(short event, std::chrono::milliseconds limit) const;

  int socket_;
  int peer_ = -1;  ///< A pidfd.
  std::string received_;
  std::size_t taken_ = 0;
};

std::string encode_receipt(const LoadReceipt& receipt);
LoadReceipt decode_receipt(std::string_view body);

}  // namespace gracetree::cluster
