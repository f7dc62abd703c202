// A server's disk, which is slow, tears and loses what has not been synced, fills, fails and rots.
#pragma once

#include <list>
#include <map>

#include "server/disk/storage.h"
#include "sim/host.h"

namespace ff::sim {

class Disk final : public Storage {
 public:
  Disk(const Host& host, std::uint64_t seed) : host_(host), random_(seed) {}

  void submit(std::uint64_t job, std::vector<DiskStep> steps) override;
  std::vector<DiskResult> take_results() override;

  // Its process has ended. What that wrote is still in the kernel's memory.
  void drop_jobs();
  // Each change that was not synced is kept, lost or torn.
  void lose_power();
  // By an empty one.
  void replace();
  // As another program would.
  void remove_files();
  // Flips a bit in each file.
  void rot();
  // To change behind the server's back. A file that is missing is made.
  std::vector<std::byte>& bytes_of(const std::string& name);

  [[nodiscard]] std::vector<std::string> names() const;
  [[nodiscard]] std::size_t used_bytes() const;

  std::size_t capacity_bytes = SIZE_MAX;
  Nanos step_ns = 400 * kMicrosecond;  // At most.
  bool is_failing = false;
  bool is_hung = false;
  bool is_read_only = false;  // As after an error, when syncs fail too.
  std::string immutable;      // A file that can't be removed.

 private:
  struct File {
    std::vector<std::byte> bytes;
    bool is_synced = false;
  };
  using Folder = std::map<std::string, std::shared_ptr<File>>;
  struct Job {
    DiskResult result;
    std::vector<DiskStep> steps;
    std::size_t taken = 0;
    Nanos next_at = 0;
  };

  void catch_up();
  void take(const DiskStep& step, DiskResult& result);

  const Host& host_;
  Random random_;
  Folder folder_;
  Folder synced_folder_;
  std::uint64_t identity_ = 1;
  bool is_disturbed_ = false;
  std::list<Job> jobs_;
  std::vector<DiskResult> results_;
};

}  // namespace ff::sim
