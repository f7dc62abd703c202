#include "mapping/preloadable.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/error.h"

namespace ff::paging {
namespace {

namespace fs = std::filesystem;

fs::path find_program(const std::string& program) {
  const char* variable = std::getenv("PATH");
  std::string folders = variable == nullptr ? "/bin:/usr/bin" : variable;
  if (program.find('/') != std::string::npos) folders.clear();
  std::istringstream list(folders + ':');  // An empty last entry counts too.
  for (std::string folder; std::getline(list, folder, ':');) {
    fs::path path = fs::path(folder) / program;
    if (::access(path.c_str(), X_OK) == 0 && fs::is_regular_file(path)) return path;
  }
  fail(FF_NOT_FOUND, "can't run {}: no such program, or it is not executable", program);
}

// The name of the loader of a 64-bit program, or empty. None for a script or an unreadable file.
std::optional<std::string> loader_of(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  Elf64_Ehdr header{};
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  if (!file || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return std::nullopt;
  if (header.e_ident[EI_CLASS] != ELFCLASS64) return "";
  file.seekg(static_cast<std::streamoff>(header.e_phoff));
  Elf64_Phdr segment{};
  for (int i = 0; i < header.e_phnum && segment.p_type != PT_INTERP; ++i) {
    file.read(reinterpret_cast<char*>(&segment), sizeof segment);
  }
  std::string loader;
  file.seekg(static_cast<std::streamoff>(segment.p_offset));
  if (segment.p_type == PT_INTERP) std::getline(file, loader, '\0');
  return fs::path(loader).filename();
}

bool gains_privilege(const fs::path& path) {
  struct stat file {};
  ::stat(path.c_str(), &file);
  return ((file.st_mode & S_ISUID) != 0 && file.st_uid != ::getuid()) ||
         ((file.st_mode & S_ISGID) != 0 && file.st_gid != ::getgid()) ||
         (::getuid() != 0 && ::getxattr(path.c_str(), "security.capability", nullptr, 0) > 0);
}

}  // namespace

std::string preload_library() {
  const fs::path folder = fs::read_symlink("/proc/self/exe").parent_path();
  std::string path = folder.parent_path() / "lib/fairfetch/libfairfetch_preload.so";
  if (!fs::exists(path)) fail(FF_NOT_FOUND, "{} is missing", path);
  if (path.find_first_of(": ") == std::string::npos) return path;
  // LD_PRELOAD has no way to quote those. This process outlives all that load the library.
  const int held = check_system(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path);
  return fmt::format("/proc/{}/fd/{}", fs::read_symlink("/proc/self").string(), held);
}

void check_preloadable(const std::string& program) {
  const fs::path path = find_program(program);
  const std::optional<std::string> loader = loader_of(path);
  if (loader == "") {
    fail(FF_INVALID,
         "{} is not a dynamically linked 64-bit program, so its allocations can't be "
         "moved",
         program);
  }
  if (loader && loader != loader_of("/proc/self/exe")) {
    fail(FF_INVALID, "{} is linked with another C library ({}), so its allocations can't be moved",
         program, *loader);
  }
  if (gains_privilege(path)) {
    fail(FF_INVALID, "{} gains privileges when it starts, so its allocations can't be moved",
         program);
  }
}

}  // namespace ff::paging
