#include "base/files.h"

#include <fcntl.h>

#include <fstream>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff {

std::string read_first_line(const std::filesystem::path& file) {
  const std::string lines = read_lines(file);
  return lines.substr(0, lines.find('\n'));
}

std::string read_lines(const std::filesystem::path& file) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  std::ifstream in(file);
  if (!in) check_system(-1, file.string(), FF_NOT_FOUND);
  std::string lines;
  for (std::string line; std::getline(in >> std::ws, line);) {
    if (lines.empty() && line.starts_with(kMark)) line.erase(0, kMark.size());
    lines += (lines.empty() ? "" : "\n") + line.substr(0, line.find_last_not_of(" \t\r") + 1);
  }
  if (in.bad()) check_system(-1, file.string());
  return lines;
}

void write_private_file(const std::filesystem::path& file, std::string_view text) {
  std::string draft = file.string() + ".XXXXXX";
  const FileDescriptor out(check_system(mkostemp(draft.data(), O_CLOEXEC), file.string()));
  ssize_t written = 0;
  while (!text.empty() && (written = write(out.get(), text.data(), text.size())) > 0) {
    text.remove_prefix(written);
  }
  if (!text.empty() || fsync(out.get()) < 0 || rename(draft.c_str(), file.c_str()) < 0) {
    const int cause = errno;
    unlink(draft.c_str());
    fail(FF_INTERNAL, "can't write {}: {}", file.string(), std::generic_category().message(cause));
  }
  sync_name(out.get(), file);
}

void sync_name(int file, const std::filesystem::path& path) {
  const FileDescriptor folder(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // A folder may take files from a user who can't open it.
  check_system(folder.get() >= 0 ? fsync(folder.get()) : syncfs(file),
               "can't sync " + path.string());
}

}  // namespace ff
