// Cuts jobs off once their credentials or grants have ended.
//
// The map counts the catalog's revocations. When that count changes, the warden asks the catalog
// what each attached credential still allows.
#pragma once

#include <mutex>
#include <set>

#include "runtime/agent/agent_runtime.h"

namespace ff {

// Thread-safe.
class Warden {
 public:
  // One process of a job, for as long as this lasts. The job must outlast it.
  class Ward {
   public:
    Ward(Warden& warden, std::string credential, AttachedJob& job);
    Ward(const Ward&) = delete;
    Ward& operator=(const Ward&) = delete;
    ~Ward();

   private:
    friend Warden;

    Warden& warden_;
    const std::string credential_;
    AttachedJob& job_;
  };

  // Lasts from before the catalog is asked for a right until the job has it. A check that begins
  // meanwhile may miss it, and is then made again.
  class Asking {
   public:
    explicit Asking(Warden& warden) : warden_(warden), revocations_(warden.revocations_) {}
    Asking(const Asking&) = delete;
    Asking& operator=(const Asking&) = delete;
    ~Asking() {
      if (revocations_ != warden_.revocations_) warden_.is_due_ = true;
    }

   private:
    Warden& warden_;
    const std::uint64_t revocations_;
  };

  explicit Warden(CatalogClient& catalog) : catalog_(catalog) {}

  // Given the count of the node's map. From one thread only. A check that fails stays due.
  // Checks are a second apart at least.
  void look(std::uint64_t revocations);
  // The count as of the latest check that was finished.
  [[nodiscard]] std::uint64_t enforced() const { return enforced_; }

 private:
  std::map<std::string, std::set<RegionId>> regions_by_credential();
  void check(const std::string& credential, const std::vector<RegionId>& regions, Nanos since);

  CatalogClient& catalog_;
  std::atomic<std::uint64_t> revocations_ = 0;  // As of the latest check.
  std::atomic<bool> is_due_ = false;
  std::atomic<std::uint64_t> enforced_ = 0;
  Nanos next_check_ = 0;

  std::mutex mutex_;
  std::set<const Ward*> wards_;
};

}  // namespace ff
