#include "agent_daemon/holds_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <thread>

#include "agent_daemon/term_record.h"
#include "base/checksum.h"
#include "base/error.h"

namespace ff {
namespace {

std::filesystem::path path_of(const std::filesystem::path& directory, NodeId node) {
  return directory / fmt::format("agent-{}.holds", node);
}

std::string flag_of(NodeId node) { return fmt::format("{}.behind", node); }

}  // namespace

struct HoldsFile::Record {
  std::uint64_t cluster_id = 0;  // Another cluster gives the same ids to other regions.
  TenantId tenant = 0;           // 0 if the slot is free.
  RegionId region = 0;
  FileId roll;
  FileId pid_space;
  std::int64_t pid = 0;
  std::uint64_t link = 0;
  std::array<char, 44> boot{};
  std::uint32_t crc = 0;  // Of what comes before. 0 in a free slot, and from earlier releases.

  [[nodiscard]] std::uint32_t checksum() const {
    return extend_checksum(0, std::as_bytes(std::span(this, 1)).first(offsetof(Record, crc)));
  }
};

class HoldsFile::Writer {
 public:
  Writer(const std::filesystem::path& directory, NodeId node)
      : directory_(directory), path_(path_of(directory, node)), flag_(flag_of(node)) {
    if (!read(directory, node, 0)) unlink(path_.c_str());
    lower_flag();
    file_ = FileDescriptor(check_system(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
                                        "can't open " + path_.string()));
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  void store(Slot slot, const Record& record) {
    const std::lock_guard lock(mutex_);
    if (waiting_.insert_or_assign(slot, record).second) {
      order_.push_back(slot);
      ++queued_;
    }
    has_work_.notify_one();
  }

  void flush() {
    constexpr std::chrono::milliseconds kPatience(500);
    std::unique_lock lock(mutex_);
    const auto is_safe = [&, queued = queued_] { return written_ >= queued || is_behind_; };
    while (!has_written_.wait_for(lock, kPatience, is_safe)) {
      is_behind_ = TermRecord::raise_flag(directory_, flag_);
    }
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (has_work_.wait(lock, stop, [&] { return !order_.empty(); })) {
      const Slot slot = order_.front();
      order_.pop_front();
      const Record record = waiting_.extract(slot).mapped();
      lock.unlock();
      // A full disk must not keep jobs from opening regions, nor leave a file that looks complete.
      const auto offset = static_cast<off_t>(slot * sizeof record);
      if (pwrite(file_.get(), &record, sizeof record, offset) != sizeof record)
        unlink(path_.c_str());
      lock.lock();
      if (++written_ == queued_ && is_behind_) note_catching_up();
      has_written_.notify_all();
    }
  }

  void note_catching_up() try {
    lower_flag();
    is_behind_ = false;
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());  // The next write tries again.
  }

  void lower_flag() const {
    for (const auto& path : TermRecord::flags(directory_, flag_)) unlink(path.c_str());
  }

  const std::filesystem::path directory_;
  const std::filesystem::path path_;
  const std::string flag_;
  FileDescriptor file_;

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::condition_variable has_written_;
  std::map<Slot, Record> waiting_;
  std::deque<Slot> order_;
  std::uint64_t queued_ = 0;
  std::uint64_t written_ = 0;
  bool is_behind_ = false;
  std::jthread thread_;
};

std::optional<HoldsFile::Entries> HoldsFile::read(const std::filesystem::path& directory,
                                                  NodeId node, std::uint64_t cluster_id) {
  static_assert(kBlockBytes % sizeof(Record) == 0, "a crash can tear a write that spans pages");
  if (!TermRecord::flags(directory, flag_of(node)).empty()) return std::nullopt;
  std::ifstream file(path_of(directory, node), std::ios::binary);
  Entries entries;
  Record record;
  for (Slot slot = 0; file.read(reinterpret_cast<char*>(&record), sizeof record); ++slot) {
    if (record.crc != 0 && record.crc != record.checksum()) return std::nullopt;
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
    : cluster_id_(cluster_id),
      inherited_(read(directory, node, cluster_id).value_or(Entries{})),
      writer_(std::make_shared<Writer>(directory, node)) {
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
  record.crc = record.checksum();
  writer_->store(slot, record);
  return slot;
}

void HoldsFile::remove(Slot slot) {
  free_.push_back(slot);
  writer_->store(slot, {});
}

void HoldsFile::flush() const { writer_->flush(); }

}  // namespace ff
