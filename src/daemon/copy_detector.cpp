#include "daemon/copy_detector.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "base/error.h"
#include "base/files.h"
#include "base/types.h"

namespace ff {
namespace {

Nanos changed_at(const struct stat& file) {
  return file.st_ctim.tv_sec * kSecond + file.st_ctim.tv_nsec;
}

}  // namespace

CopyDetector::CopyDetector(const std::filesystem::path& directory, const std::string& daemon)
    : wire_(directory / "run" / (daemon + ".tripwire")), note_(wire_.string() + "-note") {}

CopyDetector::Finding CopyDetector::check() const {
  std::uint64_t token = 0;
  dev_t device = 0;
  Nanos noted = 0;
  if (!(std::ifstream(note_) >> token >> device >> noted)) return {.is_missing = true};
  struct stat wire {};
  if (stat(wire_.c_str(), &wire) != 0 || changed_at(wire) != noted) return {.is_tripped = true};
  return {.token = wire.st_dev == device ? token : 0};
}

void CopyDetector::renew(std::uint64_t token) const {
  std::uint64_t noted = 0;
  if (check().is_tripped && std::ifstream(note_) >> noted && noted == token) set(token);
}

void CopyDetector::set(std::uint64_t token) const try {
  create_directories(wire_.parent_path());
  remove(note_);  // A crash in between must not pass for a restore.
  write_private_file(wire_, fmt::format("{}\n", token));
  struct stat wire {};
  check_system(stat(wire_.c_str(), &wire), wire_.string());
  write_private_file(note_, fmt::format("{} {} {}\n", token, wire.st_dev, changed_at(wire)));
} catch (const std::runtime_error& error) {
  spdlog::warn("can't set {}, which helps to tell a restore from a full stop: {}", wire_.string(),
               error.what());
}

}  // namespace ff
