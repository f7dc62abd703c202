#include "runtime/directory/holds_file.h"

#include <fcntl.h>

#include <array>
#include <fstream>

#include "base/error.h"

namespace ff {
namespace {

std::filesystem::path path_of(const std::filesystem::path& directory, NodeId node) {
  return directory / fmt::format("agent-{}.holds", node);
}

}  // namespace

struct HoldsFile::Record {
  std::uint64_t cluster_id = 0;  // Another cluster gives the same ids to other regions.
  TenantId tenant = 0;           // 0 if the slot is free.
  RegionId region = 0;
  FileId roll;
  FileId pid_space;
  std::int64_t pid = 0;
  std::uint64_t link = 0;
  std::array<char, 48> boot{};
};

std::optional<HoldsFile::Entries> HoldsFile::read(const std::filesystem::path& directory,
                                                  NodeId node, std::uint64_t cluster_id) {
  static_assert(kBlockBytes % sizeof(Record) == 0, "a crash can tear a write that spans pages");
  std::ifstream file(path_of(directory, node), std::ios::binary);
  Entries entries;
  Record record;
  for (Slot slot = 0; file.read(reinterpret_cast<char*>(&record), sizeof record); ++slot) {
    if (record.cluster_id != cluster_id || record.tenant == 0) continue;
    record.boot.back() = '\0';
    entries[slot] = {record.tenant,
                     record.region,
                     {record.roll, record.boot.data(), record.pid_space,
                      static_cast<std::int32_t>(record.pid), record.link}};
  }
  return file.eof() ? std::optional(std::move(entries)) : std::nullopt;
}

HoldsFile::HoldsFile(const std::filesystem::path& directory, NodeId node, std::uint64_t cluster_id)
    : path_(path_of(directory, node)),
      cluster_id_(cluster_id),
      inherited_(read(directory, node, cluster_id).value_or(Entries{})),
      file_(check_system(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
                         "can't open " + path_.string())) {
  for (const auto& [slot, entry] : inherited_) {
    while (slots_ < slot) free_.push_back(slots_++);
    ++slots_;
  }
}

HoldsFile::Slot HoldsFile::add(const Entry& entry) {
  if (free_.empty()) free_.push_back(slots_++);
  const Slot slot = free_.back();
  free_.pop_back();
  const Owner& process = entry.process;
  Record record{cluster_id_,       entry.tenant, entry.region, process.roll,
                process.pid_space, process.pid,  process.link};
  process.boot.copy(record.boot.data(), record.boot.size());
  store(slot, record);
  return slot;
}

void HoldsFile::remove(Slot slot) {
  free_.push_back(slot);
  store(slot, {});
}

// A full disk must not keep jobs from opening regions, nor leave a file that looks complete.
void HoldsFile::store(Slot slot, const Record& record) const {
  const auto offset = static_cast<off_t>(slot * sizeof record);
  if (pwrite(file_.get(), &record, sizeof record, offset) != sizeof record) unlink(path_.c_str());
}

}  // namespace ff
