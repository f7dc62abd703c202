#include "base/directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"

namespace ff {

std::filesystem::path default_directory() {
  const char* chosen = std::getenv("FAIRFETCH_DIR");  // NOLINT(concurrency-mt-unsafe)
  if (chosen != nullptr && *chosen != '\0') return std::filesystem::absolute(chosen);

  std::string path = fmt::format("/tmp/fairfetch-{}", geteuid());
  if (mkdir(path.c_str(), S_IRWXU) < 0 && errno != EEXIST) check_system(-1, path);
  struct stat found {};
  check_system(lstat(path.c_str(), &found), path);
  if (!S_ISDIR(found.st_mode) || found.st_uid != geteuid() ||
      (found.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    fail(FF_DENIED, "{} is not a directory that only you can write: set FAIRFETCH_DIR", path);
  }
  return path;
}

}  // namespace ff
