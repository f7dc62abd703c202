// Shows whether a daemon's folder is just as the daemon left it, or has been put back from a copy.
//
// A copy has every byte, and may even be written over the old files. But no program can set the
// time at which a file last changed. So one file notes that of another.
#pragma once

#include <cstdint>
#include <filesystem>

namespace ff {

class CopyDetector {
 public:
  struct Finding {
    bool is_tripped = false;
    // What it was set with. 0 if it is tripped or missing, or its device has another number now.
    std::uint64_t token = 0;
    bool is_missing = false;
  };

  // `daemon` is like "agent-3".
  CopyDetector(const std::filesystem::path& directory, const std::string& daemon);

  [[nodiscard]] Finding check() const;
  // It only adds evidence, so a failure is logged and no more.
  void set(std::uint64_t token) const;
  // Sets it again if it is tripped, unless that was done by a copy with another token.
  void renew(std::uint64_t token) const;

 private:
  std::filesystem::path wire_;
  std::filesystem::path note_;
};

}  // namespace ff
