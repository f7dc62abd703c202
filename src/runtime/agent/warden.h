// Cuts jobs off once their credentials or grants have ended.
//
// The map counts the catalog's revocations. When that count changes, the warden asks the catalog
// what each attached credential still allows. It also keeps up the node's clearance, which runs out
// if that can't be learnt.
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

  // For both of the calls below.
  static constexpr Nanos kPeriod = 100 * kMillisecond;

  Warden(CatalogClient& catalog, AgentRuntime& runtime) : catalog_(catalog), runtime_(runtime) {}

  // From one thread only, which may have to wait for the controllers. A check that fails stays due.
  void look();
  // From another thread, since a controller that hangs must not cost the clearance.
  void seek_clearance();

 private:
  void check_rights();
  void ask_controllers();
  std::map<std::string, std::set<RegionId>> regions_by_credential();
  void check(const std::string& credential, const std::vector<RegionId>& regions, Nanos since);

  CatalogClient& catalog_;
  AgentRuntime& runtime_;
  std::atomic<std::uint64_t> revocations_ = 0;  // As of the latest check.
  std::atomic<bool> is_due_ = false;
  std::atomic<bool> are_servers_overdue_ = false;
  Nanos checked_since_ = 0;  // When the last check began that succeeded.
  Nanos next_try_ = 0;

  std::mutex mutex_;
  std::set<const Ward*> wards_;
};

}  // namespace ff
