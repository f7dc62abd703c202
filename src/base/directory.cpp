#include "base/directory.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

std::optional<fs::path> named_directory() {
  const char* chosen = std::getenv("FAIRFETCH_DIR");  // NOLINT(concurrency-mt-unsafe)
  if (chosen == nullptr || *chosen == '\0') return std::nullopt;
  return fs::absolute(chosen);
}

// A link counts by its own owner.
bool is_own(const fs::path& path) {
  struct stat found {};
  return lstat(path.c_str(), &found) == 0 && found.st_uid == geteuid();
}

bool is_private(const fs::path& folder) {
  struct stat found {};
  return is_own(folder) && stat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) &&
         found.st_uid == geteuid() && (found.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// Passing over this user's cluster would make its regions seem lost.
void require_usable_if_own(const fs::path& folder) {
  if (!is_own(folder) || is_private(folder)) return;
  std::error_code unknown;
  if (!fs::exists(folder, unknown))
    fail(FF_NOT_FOUND, "{} is a link that leads nowhere", folder.string());
  if (is_own(folder / "run")) {
    fail(FF_DENIED,
         "{} holds your cluster, but others can write there: use chmod go-w, or set FAIRFETCH_DIR",
         folder.string());
  }
}

bool is_used(const fs::path& folder) {
  require_usable_if_own(folder);
  std::error_code unknown;
  return is_private(folder) &&
         (fs::exists(folder / "cluster.toml", unknown) || fs::exists(folder / "run", unknown));
}

}  // namespace

DefaultFolders DefaultFolders::of_this_user() {
  const std::string name = fmt::format("fairfetch-{}", geteuid());
  DefaultFolders folders{.earlier = "/tmp/" + name};
  std::vector<char> strings(std::size_t{16} << 10);
  passwd account{};
  passwd* found = nullptr;
  getpwuid_r(geteuid(), &account, strings.data(), strings.size(), &found);
  struct stat home {};
  if (found != nullptr && stat(account.pw_dir, &home) == 0 && home.st_uid == geteuid()) {
    folders.lasting.push_back(fs::path(account.pw_dir) / ".local/state/fairfetch");
  }
  folders.lasting.emplace_back("/var/tmp/" + name);
  return folders;
}

fs::path DefaultFolders::choose() const {
  if (const auto used = std::ranges::find_if(lasting, is_used); used != lasting.end()) return *used;
  return is_used(earlier) ? earlier : make_lasting();
}

fs::path DefaultFolders::make_lasting() const {
  for (const fs::path& folder : lasting) {
    std::error_code unknown;
    fs::create_directories(folder.parent_path(), unknown);
    mkdir(folder.c_str(), S_IRWXU);
    if (is_private(folder)) return folder;
  }
  fail(FF_DENIED, "{} is not a directory that only you can write: set FAIRFETCH_DIR",
       lasting.back().string());
}

fs::path default_directory() {
  const std::optional<fs::path> named = named_directory();
  return named ? *named : DefaultFolders::of_this_user().choose();
}

std::optional<fs::path> better_default_directory() {
  if (named_directory()) return std::nullopt;
  const DefaultFolders folders = DefaultFolders::of_this_user();
  if (folders.choose() != folders.earlier) return std::nullopt;
  return folders.make_lasting();
}

}  // namespace ff
