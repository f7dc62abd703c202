#include "mount/store.h"

#include <numeric>

#include "base/parallel.h"
#include "base/types.h"

namespace ff::mount {
namespace {

constexpr std::uint64_t kBatchBytes = 2 << 20;
// One thread has no write in flight while it reads its next batch.
constexpr std::size_t kWriters = 3;

// With the '/', no path can mean another tenant's region.
std::string own(const std::string& path) { return '/' + path; }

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

Store::Store(const ff_job_options& options)
    : reads_(options), changes_(fairfetch::Job::join(reads_.token(), options.credential)) {}

Version Store::open(const std::string& path) const {
  try {
    return std::make_shared<fairfetch::Region>(reads_.open(own(path)));
  } catch (const fairfetch::Error& error) {
    if (error.status() == FF_NOT_FOUND) return nullptr;
    throw;
  }
}

Store::Page Store::page(const std::string& folder, const char* after, bool by_folder) const {
  ff_page* found = nullptr;
  fairfetch::check(ff_list_page(reads_.get(), folder.c_str(), after, by_folder ? 1 : 0, &found));
  return {found, ff_free_page};
}

std::string Store::any_within(const std::string& folder) const {
  const Page first = page(folder, nullptr, false);
  return first->count == 0 ? "" : first->entries->name;
}

std::vector<Entry> Store::list(const std::string& folder) const {
  std::vector<Entry> entries;
  for (bool has_more = true; has_more;) {
    const Page next = page(folder, entries.empty() ? nullptr : entries.back().path.c_str(), true);
    for (const ff_entry& entry : std::span(next->entries, next->count)) {
      entries.push_back({entry.name});
    }
    has_more = next->has_more != 0;
  }
  return entries;
}

std::uint64_t Store::publish(const std::string& path, bool replaces, std::uint64_t size_bytes,
                             const Source& source) const {
  const fairfetch::Region region = changes_.create(
      own(path), {.size_bytes = size_bytes, .kind = FF_REGION_SEALED, .replace = replaces ? 1 : 0});
  parallel_for((size_bytes + kBatchBytes - 1) / kBatchBytes, kWriters, [&](std::size_t batch) {
    const std::uint64_t offset = batch * kBatchBytes;
    const std::size_t length = std::min(kBatchBytes, size_bytes - offset);
    std::vector<std::uint64_t> blocks((length + kBlockBytes - 1) / kBlockBytes);
    std::iota(blocks.begin(), blocks.end(), offset / kBlockBytes);
    std::vector<std::byte> bytes(blocks.size() * kBlockBytes);
    source(offset, std::span(bytes).first(length));
    region.write(blocks, bytes);
  });
  region.seal();
  return region.id();
}

void Store::rename(const std::string& from, const std::string& to, bool replaces) const {
  fairfetch::check(ff_rename(changes_.get(), own(from).c_str(), own(to).c_str(), replaces ? 1 : 0));
}

void Store::remove(const std::string& path) const { changes_.remove(own(path)); }

}  // namespace ff::mount
