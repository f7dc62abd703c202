#include "mount/store.h"

namespace ff::mount {
namespace {

// With the '/', no path can mean another tenant's region.
std::string own(const std::string& path) { return '/' + path; }

// A range that is shorter than a block would be taken for a row. A short read of a file is mostly a
// header, whose next read needs the rest of the block. And the first row that is read of a region
// makes its servers compute the sums of all its sectors.
std::pair<std::uint64_t, std::size_t> whole_blocks(std::uint64_t offset, std::size_t size,
                                                   std::uint64_t file_bytes) {
  const std::uint64_t end =
      std::min((offset + size + kBlockBytes - 1) / kBlockBytes * kBlockBytes, file_bytes);
  const std::uint64_t start =
      std::min(offset, end - std::min(end, kBlockBytes)) / kBlockBytes * kBlockBytes;
  return {start, end - start};
}

}  // namespace

std::size_t read_version(const fairfetch::Region& version, std::uint64_t offset,
                         std::span<std::byte> out) {
  if (version.info().kind != FF_REGION_SEALED && offset + out.size() > version.info().size_bytes) {
    fairfetch::check(ff_refresh(version.get()));
  }
  const std::uint64_t size = version.info().size_bytes;
  const std::size_t length = std::min(out.size(), size - std::min(size, offset));
  version.gather({&offset, 1}, length, out.first(length));
  return length;
}

std::span<std::byte> read_by_blocks(const fairfetch::Region& version, std::uint64_t offset,
                                    std::size_t size, std::span<std::byte> buffer) {
  const ff_region_info info = version.info();
  if (info.kind != FF_REGION_SEALED) {
    return buffer.first(read_version(version, offset, buffer.first(size)));
  }
  if (size == 0 || offset >= info.size_bytes) return {};
  const auto [start, length] = whole_blocks(offset, size, info.size_bytes);
  version.gather({&start, 1}, length, buffer.first(length));
  return buffer.subspan(offset - start, std::min(size, info.size_bytes - offset));
}

void hint_version(const fairfetch::Region& version, std::uint64_t offset, std::size_t bytes) {
  const std::uint64_t size = version.info().size_bytes;
  if (offset >= size) return;
  const auto [start, length] = whole_blocks(offset, bytes, size);
  version.hint({&start, 1}, length);
}

void sync_version(const fairfetch::Region& version) {
  if (version.info().kind != FF_REGION_SEALED) return;
  const ff_status status = ff_sync_region(version.get());
  if (status != FF_NOT_FOUND) fairfetch::check(status);
}

Store::Store(const ff_job_options& options)
    : reads_(options), changes_(fairfetch::Job::join(reads_.token(), options.credential)) {}

Version Store::open(const std::string& path) const {
  ff_region* region = nullptr;
  const ff_status status = ff_open_cached(reads_.get(), own(path).c_str(), &region);
  if (status == FF_NOT_FOUND) return nullptr;
  fairfetch::check(status);
  return std::make_shared<fairfetch::Region>(nullptr, region);
}

std::string Store::any_within(const std::string& folder) const {
  const std::vector<Entry> first = list_names(reads_, folder, Listed::kFirstPage);
  return first.empty() ? "" : first.front().path;
}

std::vector<Entry> Store::list(const std::string& folder) const {
  return list_names(reads_, folder, Listed::kByFolder);
}

std::uint64_t Store::publish(const std::string& path, bool replaces, std::uint64_t size_bytes,
                             const ByteSource& source) const {
  const fairfetch::Region region = changes_.create(
      own(path), {.size_bytes = size_bytes, .kind = FF_REGION_SEALED, .replace = replaces ? 1 : 0});
  load_region(region, source);
  region.seal();
  return region.id();
}

void Store::rename(const std::string& from, const std::string& to, bool replaces) const {
  fairfetch::check(ff_rename(changes_.get(), own(from).c_str(), own(to).c_str(), replaces ? 1 : 0));
}

void Store::remove(const std::string& path) const {
  fairfetch::check(ff_unlink(changes_.get(), own(path).c_str()));
}

}  // namespace ff::mount
