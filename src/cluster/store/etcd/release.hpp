// Which releases of etcd a coordinator runs, and which steps between them it takes.
//
// etcd 3.6 reads the list of members from its database, where releases before 3.5.26 may have left a voter
// listed as a learner, or a removed member as present. Only 3.5 from 3.5.26 on mends that list, and a member
// that joins copies another's database. So all three must have served under such a release before any
// runs 3.6.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace gracetree::cluster::etcd {

enum class Release : std::uint8_t { k3_4 = 4, k3_5, k3_6 };

struct Version {
  Release release{};
  int patch = 0;

  auto operator<=>(const Version&) const = default;
  /// Whether the list of members in its database is right.
  [[nodiscard]] bool is_fit_for_3_6() const { return *this >= Version{Release::k3_5, 26}; }
};

inline constexpr std::string_view kStepTo36 =
    "etcd 3.6 can take over only after all three coordinators have served together under etcd 3.5.26 or a "
    "later 3.5; install that first, on one at a time";

/// From the output of `etcd --version`. Throws Error for a release whose flags and files are not known, or
/// that has a fault which this use of it would meet.
Version parse_version(std::string_view output);

/// A coordinator's record that its data may pass to etcd 3.6.
class UpgradePermit {
 public:
  /// `home` holds the folders of etcd's data.
  explicit UpgradePermit(std::filesystem::path home) : home_(std::move(home)) {}

  /// Throws Error if `version` must not open the data. Changes no file.
  void check(Version version) const;
  void grant() const;
  void withdraw() const;

 private:
  [[nodiscard]] std::filesystem::path file() const { return home_.string() + ".fit-for-3.6"; }

  std::filesystem::path home_;
};

}  // namespace gracetree::cluster::etcd
