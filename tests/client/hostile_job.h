// A program that makes its own calls on its agent's socket, with none of the library's checks.
#pragma once

#include <thread>

#include "client/cluster_fixture.h"
#include "cluster/operator_client.h"

namespace ff {

class HostileJob {
 public:
  // Any token will do, of any tenant's job.
  HostileJob(const fairfetch::Job& model, const std::string& credential, bool takes_its_name)
      : link_(identity_like(model, credential, takes_its_name)) {}

  JobReply call(const JobCall& request) { return link_.call(request, link_.call_deadline()); }
  // An agent hangs up when a call throws what it doesn't expect.
  bool has_first_connection() { return link_.attachment() == first_ && !first_->is_lost(); }
  HandleId reopen(FullRegionId region, bool writable = false) {
    call({.verb = JobVerb::kReopen, .handle = ++last_, .region = region, .writable = writable});
    return last_;
  }
  // As a process does that returns to a new agent.
  HandleId claim(FullRegionId region, ServedMap served = {}) {
    call(
        {.verb = JobVerb::kRestore, .restorations = {{++last_, region, true, true, 0, 0, served}}});
    return last_;
  }
  HandleId create_like(const fairfetch::Region& model, const std::string& name,
                       RegionKind kind = RegionKind::kShared) {
    call({.verb = JobVerb::kCreate,
          .name = name,
          .handle = ++last_,
          .size_bytes = model.info().size_bytes,
          .kind = kind,
          .hidden = true,
          .like = {model.id()}});
    return last_;
  }
  // Waits for its end.
  SnapshotProgress take_step(SnapshotCall step) {
    while (true) {
      SnapshotProgress progress = call({.verb = JobVerb::kSnapshot, .snapshot = step}).snapshot;
      if (progress.status != FF_PENDING) return progress;
      step = {CutStep::kAsk, progress.cut};
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

 private:
  static JobIdentity identity_like(const fairfetch::Job& model, const std::string& credential,
                                   bool takes_its_name) {
    JobIdentity identity = model.get()->client.link().identity();
    identity.attach.credential = credential;
    if (!takes_its_name) identity.attach.job = {};
    return identity;
  }

  AgentLink link_;
  const std::shared_ptr<Attachment> first_ = link_.attachment();
  HandleId last_ = 0;
};

// The tenant "default" owns a table, in whose block n every word is 10 + n.
class GuestTest : public ClusterTest {
 protected:
  GuestTest() { load(table, 10); }

  void set_right(const std::string& region, Permission permission) {
    OperatorClient(cluster.config()).grant("default", region, "guest", permission);
  }

  const fairfetch::Job owner = attach(0);
  const fairfetch::Region table = create(owner, "table", 64);
  const std::string credential = cluster.add_tenant("guest", 1, 4 << 20);
};

}  // namespace ff
