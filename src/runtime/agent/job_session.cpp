#include "runtime/agent/job_session.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/beacon.h"
#include "base/clock.h"
#include "base/pack.h"
#include "runtime/log_topic.h"

namespace ff {
namespace {

constexpr Nanos kGreetingTimeout = 5 * kSecond;
constexpr std::size_t kMaxOpenHandles = 4096;

class JobSession {
 public:
  JobSession(AgentRuntime& runtime, CatalogClient& catalog, NodeClaims& claims,
             const AttachCall& call)
      : runtime_(runtime),
        catalog_(catalog),
        claims_(claims),
        tenant_(catalog.authenticate(call.credential)),
        job_(runtime.attach(tenant_, call)),
        state_(*job_->state),
        name_(runtime.name_of(*job_)) {}
  JobSession(const JobSession&) = delete;
  JobSession& operator=(const JobSession&) = delete;
  ~JobSession() {
    runtime_.detach(std::move(job_));
    for (const auto& [id, handle] : handles_) claims_.release(handle.region);
    for (const RegionId region : owned_) claims_.discard(name_, region);
    claims_.finish(name_);
  }

  [[nodiscard]] std::array<int, kJobFiles> files(const FileDescriptor& beacon) const {
    return {job_->partition->leases_file(), job_->cache_memory.file.get(),
            job_->ring_memory.file.get(),   job_->demand_bell.file.get(),
            job_->planner_bell.file.get(),  beacon.get()};
  }

  JobReply answer(const JobCall& call) {
    switch (call.verb) {
      case JobVerb::kCreate:
        return create(call);
      case JobVerb::kOpen:
        check_room();
        return opened(claims_.open(tenant_.id, call.name));
      case JobVerb::kPublish:
        return publish(region_of(call.handle));
      case JobVerb::kClose:
        return close(call.handle);
      case JobVerb::kDelete:
        catalog_.remove(tenant_.id, call.name);
        return {};
      case JobVerb::kList:
        return {.listed = catalog_.list(tenant_.id, call.name)};
      case JobVerb::kDeclareIndex:
        return declare_index(call);
      case JobVerb::kStats:
        return {.stats = job_->partition->locked(
                    [&](Agent& /*agent*/, Nanos /*now*/) { return state_.stats; }),
                .predictor_ns = job_->predictor_ns,
                .predictor_bytes = job_->predictor_bytes};
    }
    fail(FF_INVALID, "unknown call");
  }

 private:
  struct Handle {
    RegionId region = 0;
    bool writable = false;
  };

  static JobReply describe(RegionInfo region, HandleId handle = 0) {
    region.shards.clear();
    return {.handle = handle, .region = std::move(region)};
  }

  [[nodiscard]] RegionId region_of(HandleId handle) const {
    const auto found = handles_.find(handle);
    if (found == handles_.end()) fail(FF_INVALID, "the region is not open");
    return found->second.region;
  }

  [[nodiscard]] bool holds(RegionId region, bool for_writing = false) const {
    return std::ranges::any_of(handles_, [&](const auto& held) {
      return held.second.region == region && (held.second.writable || !for_writing);
    });
  }

  void check_room() const {
    if (handles_.size() >= kMaxOpenHandles) {
      fail(FF_LIMIT, "a job may have {} regions open at once", kMaxOpenHandles);
    }
  }

  JobReply create(const JobCall& call) {
    check_room();
    if (call.kind > RegionKind::kPrivate) fail(FF_INVALID, "unknown kind of region");
    const RegionInfo region =
        claims_.create(tenant_.id, name_,
                       {call.name, call.size_bytes, call.kind, call.replace, call.pinned_server});
    if (call.kind != RegionKind::kShared || call.replace) owned_.insert(region.id);
    return opened(region);
  }

  JobReply opened(const RegionInfo& region) {
    job_->partition->locked([&](Agent& agent, Nanos now) { agent.open(state_, region, now); });
    handles_[++last_handle_] = {region.id, region.writable};
    return describe(region, last_handle_);
  }

  JobReply publish(RegionId id) {
    if (!owned_.contains(id)) fail(FF_INVALID, "the region is already published");
    const Epoch epoch = job_->partition->locked(
        [&](Agent& agent, Nanos /*now*/) { return agent.end_loading(state_, id); });
    const RegionInfo region = catalog_.publish(name_, id, epoch);
    owned_.erase(id);
    job_->partition->locked([&](Agent& agent, Nanos now) { agent.update(state_, region, now); });
    return describe(region);
  }

  JobReply declare_index(const JobCall& call) {
    if (call.id_bytes != 4 && call.id_bytes != 8) fail(FF_INVALID, "an id has 4 or 8 bytes");
    if (call.row_bytes == 0 || call.row_bytes > IndexFollower::kMaxRowBytes) {
      fail(FF_LIMIT, "a row has from 1 to {} bytes", IndexFollower::kMaxRowBytes);
    }
    const RegionId index = region_of(call.handle);
    const RegionId target = region_of(call.target);
    job_->partition->locked([&](Agent& /*agent*/, Nanos /*now*/) {
      auto& links = job_->index_links;
      std::erase_if(links, [&](const IndexLink& link) {
        return !state_.regions.contains(link.index) || !state_.regions.contains(link.target) ||
               (link.index == index && link.target == target);
      });
      if (links.size() == IndexFollower::kMaxLinks) {
        fail(FF_LIMIT, "a job may declare {} indexes", IndexFollower::kMaxLinks);
      }
      links.push_back({index, target, static_cast<std::uint32_t>(call.id_bytes),
                       static_cast<std::uint32_t>(call.row_bytes)});
    });
    return {};
  }

  JobReply close(HandleId handle) {
    const RegionId id = region_of(handle);
    handles_.erase(handle);
    const bool may_write = holds(id, true);
    job_->partition->locked([&](Agent& agent, Nanos now) {
      if (!may_write) Agent::forbid_writes(state_, id);
      agent.close(state_, id, now);
    });
    claims_.release(id);
    if (!holds(id) && owned_.erase(id) != 0) claims_.discard(name_, id);
    return {};
  }

  AgentRuntime& runtime_;
  CatalogClient& catalog_;
  NodeClaims& claims_;
  const TenantInfo tenant_;
  std::shared_ptr<AttachedJob> job_;
  Job& state_;
  const JobRef name_;
  std::map<HandleId, Handle> handles_;
  HandleId last_handle_ = 0;
  std::set<RegionId> owned_;  // Private and unpublished regions, which go with their handle.
};

JobReply refusal(const Error& error) {
  return {.status = static_cast<std::uint32_t>(error.status()),
          .message = std::string(error.what()).substr(0, 2 * kMaxTextBytes)};
}

void converse(const LocalSocket& socket, AgentRuntime& runtime, CatalogClient& catalog,
              NodeClaims& claims) {
  const auto greeting = socket.receive(kGreetingTimeout);
  if (!greeting) return;
  const auto call = unpack<AttachCall>(greeting->bytes);
  if (call.version != kJobProtocolVersion) {
    fail(FF_INVALID, "the library speaks version {} and the agent version {}: use one release",
         call.version, kJobProtocolVersion);
  }
  JobSession session(runtime, catalog, claims, call);
  if (!socket.send(pack(JobReply{.spin = runtime.spins()}), session.files(make_beacon()))) return;
  while (const auto packet = socket.receive(kNever)) {
    JobReply reply;
    try {
      reply = session.answer(unpack<JobCall>(packet->bytes));
    } catch (const Error& error) {
      reply = refusal(error);
    }
    if (!socket.send(pack(reply))) return;
  }
}

}  // namespace

void serve_job(const LocalSocket& socket, AgentRuntime& runtime, CatalogClient& catalog,
               NodeClaims& claims) {
  try {
    converse(socket, runtime, catalog, claims);
  } catch (const Error& error) {
    refuse_job(socket, error);
  } catch (const std::exception& error) {
    spdlog::error("a job failed: {}", error.what());
    refuse_job(socket, Error(FF_INTERNAL, error.what()));
  }
}

void refuse_job(const LocalSocket& socket, const Error& error) {
  static LogTopic refusals(spdlog::level::warn);
  refusals.write(fmt::format("refused a job: {}", error.what()), clock_now());
  static_cast<void>(socket.send(pack(refusal(error))));
}

}  // namespace ff
