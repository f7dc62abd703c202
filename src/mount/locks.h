// The locks of flock(2) and fcntl(2). The kernel would keep them for each inode, and a file has one
// inode for each version and another for its writers, so they would not exclude one another.
#pragma once

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include <cstdint>
#include <functional>
#include <limits>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "mount/cluster_locks.h"

namespace ff::mount {

struct Lock {
  static constexpr off_t kNoEnd = std::numeric_limits<off_t>::max();

  const void* file = nullptr;
  const void* handle = nullptr;
  std::uint64_t owner = 0;
  bool is_flock = false;  // The two kinds ignore each other.
  int type = F_UNLCK;
  off_t first = 0;
  off_t last = kNoEnd;
  pid_t process = 0;
  std::uint64_t grant = 0;             // Later ones have higher numbers.
  std::uint64_t unread_inode = 0;      // That of its handle's version, until it has been read.
  pid_t asker = 0;                     // A process.
  std::shared_ptr<const Claim> claim;  // Null if no other mount can have the file open.
};

// Thread-safe. A request that waits takes no thread.
class Locks {
 public:
  struct Request {
    Lock lock;
    const void* id = nullptr;
    std::function<int()> reason_not_to_wait;  // An errno, or 0.
    std::function<void(int)> answer;  // Gets an errno or 0, once the request holds no claim.
  };

  // Locks or unlocks.
  void set(Request request);
  // Answers EINTR, if that request is waiting.
  void interrupt(const void* id);
  std::optional<Lock> obstacle_to(const Lock& wanted);
  // The number of the latest such lock on the file, or 0.
  std::uint64_t latest_grant(const void* file, absl::FunctionRef<bool(const Lock&)> counts);
  void note_read(const void* file, const void* handle);
  // The file on which the process holds a lock that has this unread inode, or null.
  const void* unread_file(std::uint64_t inode, pid_t process);
  std::vector<std::shared_ptr<const Claim>> claims_on(const void* file);
  // False if it has ended none.
  bool drop(const void* file, const std::function<bool(const Lock&)>& has_ended);

 private:
  [[nodiscard]] const Lock* find_obstacle(const Lock& wanted) const;
  [[nodiscard]] bool would_deadlock(const Lock& wanted) const;
  void apply(const Lock& change);
  // It releases the mutex before it answers them.
  void admit_waiting(std::unique_lock<std::mutex> guard);

  std::mutex mutex_;
  std::map<const void*, std::vector<Lock>> held_;  // By file.
  std::list<Request> waiting_;
  std::uint64_t grants_ = 0;
};

}  // namespace ff::mount
