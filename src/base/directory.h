#pragma once

#include <filesystem>
#include <optional>
#include <vector>

namespace ff {

// The folders that a user's cluster may be in, when nothing says which. Only one that no other user
// can write is ever chosen.
struct DefaultFolders {
  // ~/.local/state/fairfetch, if the user has a home, and /var/tmp/fairfetch-UID. The home is the
  // account's, so that programs find the cluster whatever their environment.
  std::vector<std::filesystem::path> lasting;
  std::filesystem::path earlier;  // /tmp/fairfetch-UID, where release 0.1 kept it.

  static DefaultFolders of_this_user();

  // The first that a cluster uses, or else `make_lasting`.
  [[nodiscard]] std::filesystem::path choose() const;
  // The first that can be made. Throws FF_DENIED if none can.
  [[nodiscard]] std::filesystem::path make_lasting() const;
};

// Where the agents' sockets and a local cluster's state are: $FAIRFETCH_DIR if set, else one of the
// above.
std::filesystem::path default_directory();
// Where to move the cluster, if it was found in the earlier folder.
std::optional<std::filesystem::path> better_default_directory();

}  // namespace ff
