// The folder that holds a local cluster's files.
#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "base/scratch_directory.h"
#include "config/config.h"

namespace ff {

class ClusterDirectory {
 public:
  // Empty: a temporary one, which goes with this object.
  // Unless the cluster is `detached`, so does what its agents keep outside the folder.
  ClusterDirectory(const std::filesystem::path& wanted, bool detached);
  ClusterDirectory(const ClusterDirectory&) = delete;
  ClusterDirectory& operator=(const ClusterDirectory&) = delete;
  ~ClusterDirectory();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path config_file() const { return path_ / "cluster.toml"; }

  // Throws if it has no cluster file, and another cluster's daemons or saved data.
  void create() const;
  // Keeps two starts or stops apart, until it is dropped.
  [[nodiscard]] FileDescriptor lock() const;
  // Throws if the cluster file is that of a deployment which someone set up by hand.
  void require_local(const ClusterConfig& config) const;
  // Deletes the files that the cluster made, and no others.
  void erase() const;
  // Moves a stopped cluster to a folder that is missing or empty. A failure leaves it here.
  void move_to(const std::filesystem::path& wanted) const;

 private:
  std::optional<ScratchDirectory> scratch_;
  std::filesystem::path path_;
  bool detached_;
};

}  // namespace ff
