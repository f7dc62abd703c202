// A folder that can lose its power. Killing a process is no test of that, since the kernel keeps
// what it has written.
#pragma once

#include "base/scratch_directory.h"

namespace ff {

// It is an ext4 file system of its own, on a loop device. That needs root.
class VolatileDisk {
 public:
  VolatileDisk();
  ~VolatileDisk();
  VolatileDisk(const VolatileDisk&) = delete;
  VolatileDisk& operator=(const VolatileDisk&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Otherwise it is a plain folder, and loses nothing.
  [[nodiscard]] bool is_real() const { return is_real_; }

  // From now on nothing reaches the disk.
  void cut_power() const;
  // The folder then has what a reboot would find.
  void restore_power();

 private:
  [[nodiscard]] std::filesystem::path image() const;

  ScratchDirectory scratch_;
  const std::filesystem::path path_ = scratch_.path() / "disk";
  int boots_ = 0;
  bool is_real_ = false;
};

}  // namespace ff
