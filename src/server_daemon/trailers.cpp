#include "server_daemon/trailers.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <istream>

#include "base/checksum.h"
#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff {
namespace {

constexpr std::string_view kMagic = "ffps";
// So that one damaged byte loses none.
constexpr std::size_t kCopies = 2;
// The search goes back from the end until it has passed this many bytes with none.
constexpr std::uint64_t kLongestGap = 8192;

std::string read_from(std::istream& in, std::uint64_t at, std::uint64_t count) {
  std::string bytes(count, '\0');
  in.seekg(static_cast<std::streamoff>(at)).read(bytes.data(), std::ssize(bytes));
  if (in.bad()) check_system(-1, "read", FF_UNAVAILABLE);
  in.clear();
  return bytes;
}

}  // namespace

struct Trailers::Record {
  std::array<char, 4> magic{kMagic[0], kMagic[1], kMagic[2], kMagic[3]};
  std::uint32_t crc = 0;
  std::array<std::uint64_t, 2> incarnations{};

  [[nodiscard]] std::uint32_t sum() const {
    return checksum({1, 1}, std::as_bytes(std::span(incarnations)));
  }
};

// A write that was cut short leaves any number of bytes, so they are looked for at every offset.
Trailers::Trailers(std::istream& save) {
  save.clear();
  const std::uint64_t size = std::max<std::streamoff>(save.seekg(0, std::ios::end).tellg(), 0);
  start_ = size;
  for (std::uint64_t from = size; from > 0 && from + kLongestGap > start_;) {
    const std::uint64_t count = std::min(from, kLongestGap);
    from -= count;
    const std::string bytes = read_from(save, from, count + sizeof(Record) - 1);
    for (std::size_t at = count; at-- > 0;) {
      if (bytes.compare(at, kMagic.size(), kMagic) != 0) continue;
      Record record;
      std::memcpy(static_cast<void*>(&record), &bytes[at], sizeof record);
      if (record.crc != record.sum()) continue;
      holders_.emplace_back(record.incarnations[0], record.incarnations[1]);
      start_ = from + at;
    }
  }
  std::ranges::reverse(holders_);
}

void Trailers::add_to(std::vector<std::uint64_t>& unjoined, std::uint64_t saved) const {
  for (const auto& [whose, holder] : holders_) {
    if (whose == saved && std::ranges::count(unjoined, holder) == 0) unjoined.push_back(holder);
  }
}

bool Trailers::append(const std::filesystem::path& file, std::uint64_t saved,
                      std::span<const std::uint64_t> unjoined) {
  const FileDescriptor out(open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (out.get() < 0) return false;
  std::vector<Record> records;
  for (const std::uint64_t holder : unjoined) {
    Record record{.incarnations = {saved, holder}};
    record.crc = record.sum();
    records.insert(records.end(), kCopies, record);
  }
  const std::string what = "can't save " + file.string();
  Status failure = FF_UNAVAILABLE;
  for (Bytes left = std::as_bytes(std::span(records)); !left.empty(); failure = FF_WRITE_UNKNOWN) {
    left = left.subspan(check_system(write(out.get(), left.data(), left.size()), what, failure));
  }
  check_system(fsync(out.get()), what, FF_WRITE_UNKNOWN);
  return true;
}

}  // namespace ff
