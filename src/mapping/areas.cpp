#include "mapping/areas.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <string>

#include "base/file_descriptor.h"

namespace ff::paging {
namespace {

// Such as "7f00-7f40 rw-p 00000000 00:00 0", and then lines that begin with a capital.
void parse(std::string_view line, std::vector<Area>& areas) {
  const auto has = [&](std::string_view part) { return line.find(part) != std::string_view::npos; };
  if (line.starts_with("VmFlags:") && !areas.empty()) {
    areas.back().is_watched = has(" um");
    areas.back().is_wiped = has(" wf");
    areas.back().is_withheld = has(" dc");
    areas.back().is_guarded |= has(" gu");
  } else if (line.starts_with("ProtectionKey:") && !areas.empty()) {
    areas.back().is_guarded = !line.ends_with(" 0");
  } else if (!line.empty() && (line[0] < 'A' || line[0] > 'Z')) {
    Area& area = areas.emplace_back();
    const char* dash = std::from_chars(line.begin(), line.end(), area.start, 16).ptr;
    std::from_chars(dash + 1, line.end(), area.end, 16);
    line.copy(area.protection.data(), area.protection.size(), line.find(' ') + 1);
    area.is_anonymous = has("p 00000000 00:00 0 ");
    area.is_plain = has(" rw-p 00000000 00:00 0 ");
  }
}

}  // namespace

std::vector<Area> read_areas(bool with_flags, std::string_view thread) {
  const std::string path = "/proc/" + std::string(thread) + (with_flags ? "/smaps" : "/maps");
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<Area> areas;
  std::string text;
  std::array<char, 4096> part;
  for (ssize_t length = 0; (length = ::read(file.get(), part.data(), part.size())) != 0;) {
    if (length < 0) return {};
    text.append(part.data(), length);
    std::size_t start = 0;
    for (std::size_t end = 0; (end = text.find('\n', start)) != std::string::npos;
         start = end + 1) {
      parse(std::string_view(text).substr(start, end - start), areas);
    }
    text.erase(0, start);
  }
  return areas;
}

// The C library's msync is a point of cancellation.
bool is_locked(std::span<std::byte> pages) {
  return ::syscall(SYS_msync, pages.data(), pages.size(), MS_INVALIDATE) != 0 && errno == EBUSY;
}

}  // namespace ff::paging
