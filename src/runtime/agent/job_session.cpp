#include "runtime/agent/job_session.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/beacon.h"
#include "base/clock.h"
#include "base/pack.h"
#include "runtime/control/wait_until.h"
#include "runtime/log_topic.h"

namespace ff {
namespace {

constexpr Nanos kGreetingTimeout = 5 * kSecond;
constexpr Nanos kLastLockLimit = 50 * kMillisecond;
constexpr std::size_t kMaxOpenHandles = 4096;

// When the controllers must be done with a call, if the program is to hear of it in time.
Nanos deadline_of(const JobCall& call) {
  constexpr Nanos kTimeToReply = 100 * kMillisecond;
  if (call.deadline <= clock_now() + kTimeToReply) {
    fail(FF_UNAVAILABLE, "the call expired before the agent could take it up");
  }
  return call.deadline - kTimeToReply;
}

class JobSession {
 public:
  JobSession(const JobServices& node, const AttachCall& call, const LocalSocket& socket)
      : node_(node),
        credential_(call.credential),
        tenant_(node.catalog.authenticate(call.credential)),
        member_(node.jobs, tenant_, call, socket),
        job_(*member_.entry().job),
        state_(*job_.state),
        name_(member_.entry().name),
        signature_(node.roll.sign(tenant_.id, socket.peer(), member_.booking(), call.link)) {
    job_.partition->locked([&](Agent& agent, Nanos now) {
      agent.note_credential(state_, tenant_.lost_credentials, now);
    });
    signature_.join(name_);
  }
  JobSession(const JobSession&) = delete;
  JobSession& operator=(const JobSession&) = delete;
  // The end of a connection is no sign that its process has ended: it may have failed half way
  // through a return. Only the roll tells, and a process that ends leaves that a moment later.
  ~JobSession() {
    signature_ = Signature({}, signature_.owner());
    if (has_hung_up_ && !handles_.empty()) {
      std::ignore = wait_until(
          kLastLockLimit, [&] { return !node_.roll.is_absent(tenant_.id, member_.booking()); });
    }
    while (!handles_.empty()) {
      auto& [id, last] = *handles_.begin();
      // One that has yet to return is watched already, under the process's earlier signature.
      last.is_owner &= !last.is_returning;
      if (last.is_owner && !node_.roll.has_ended(signature_.owner(), last.full_id)) {
        node_.claims.watch({last.full_id, name_, signature_.owner()});
        last.is_owner = false;
      }
      close(id);
    }
  }

  [[nodiscard]] bool greet(const LocalSocket& socket) const {
    const FileDescriptor beacon = make_beacon();
    std::vector<int> files{job_.partition->leases_file(),
                           job_.cache_memory.file.get(),
                           job_.ring_file.get(),
                           job_.demand_bell.file.get(),
                           job_.planner_bell.file.get(),
                           beacon.get(),
                           signature_.fd(),
                           node_.roll.heirs_file(tenant_.id),
                           job_.desks_file.get()};
    files.resize(kJobFiles + Staff().size(), job_.demand_bell.file.get());
    const JobReply greeting{.spin = node_.runtime.spins(),
                            .job = {name_.incarnation, name_.job, name_.key},
                            .member = member_.id()};
    return socket.send(pack(greeting), files);
  }
  void note_hang_up() {
    has_hung_up_ = true;
    member_.abandon_channels();
  }

  JobReply answer(const JobCall& call) {
    if (call.verb != JobVerb::kClose && call.verb != JobVerb::kStats) check_not_expelled();
    switch (call.verb) {
      case JobVerb::kCreate:
        return create(call);
      case JobVerb::kOpen:
        check_room(call.handle);
        return opened(call.handle, node_.claims.open(tenant_.id, call.name, signature_.owner()),
                      false);
      case JobVerb::kReopen:
        return reopen(call);
      case JobVerb::kRestore:
        return restore(call.restorations);
      case JobVerb::kReturned:
        return note_return();
      case JobVerb::kPublish:
        return publish(handle(call.handle), deadline_of(call));
      case JobVerb::kProlong:
        node_.claims.prolong(name_, handle(call.handle).region, call.lifetime);
        return {};
      case JobVerb::kClose:
        return close(call.handle);
      case JobVerb::kDelete:
        node_.catalog.remove(tenant_.id, call.name, deadline_of(call));
        return {};
      case JobVerb::kList:
        return {.listed = node_.catalog.list(tenant_.id, call.name)};
      case JobVerb::kDeclareIndex:
        return declare_index(call);
      case JobVerb::kStats:
        return {.start = node_.runtime.incarnation(),
                .stats = job_.partition->locked(
                    [&](Agent& /*agent*/, Nanos /*now*/) { return state_.stats; }),
                .predictor_ns = job_.predictor_ns,
                .predictor_bytes = job_.predictor_bytes};
    }
    fail(FF_INVALID, "unknown call");
  }

 private:
  struct Handle {
    RegionId region = 0;
    FullRegionId full_id = 0;
    bool writable = false;
    bool is_owner = false;
    bool is_returning = false;   // Its process has yet to rely on this connection.
    bool has_published = false;  // Its process may not have heard of that, and ask again.
  };

  [[nodiscard]] JobReply describe(RegionInfo region) const { return {.region = std::move(region)}; }

  Handle& handle(HandleId id) {
    const auto found = handles_.find(id);
    if (found == handles_.end()) fail(FF_INVALID, "the region is not open");
    return found->second;
  }

  // Without a permit the map may be out of date, and only the catalog knows.
  void check_not_expelled() const {
    const auto [is_expelled, has_permit] = job_.partition->locked([&](Agent& agent, Nanos now) {
      return std::pair(agent.is_expelled(state_), agent.has_permit(now));
    });
    if (is_expelled)
      fail(FF_DENIED, "the job's credential has been replaced, or its tenant removed");
    if (!has_permit) node_.catalog.authenticate(credential_);
  }

  void check_room(HandleId id, std::size_t count = 1) const {
    if (handles_.contains(id)) fail(FF_INVALID, "the handle is in use");
    if (handles_.size() + count > kMaxOpenHandles) {
      fail(FF_LIMIT, "a process may have {} of a job's regions open at once", kMaxOpenHandles);
    }
  }

  // An earlier try may have made a region, and its answer been lost.
  bool discard_leftovers() {
    std::set<FullRegionId> known;
    for (const auto& [id, each] : handles_) known.insert(each.full_id);
    return node_.claims.discard_leftovers(name_, signature_.owner(), known);
  }

  JobReply create(const JobCall& call) {
    check_room(call.handle);
    if (call.kind > RegionKind::kPrivate) fail(FF_INVALID, "unknown kind of region");
    const NewRegion spec{
        call.name,   call.size_bytes,  call.kind, call.replace,          call.pinned_server,
        call.hidden, call.block_bytes, Owner{},   call.first_block_bytes};
    const auto attempt = [&] {
      return node_.claims.create(tenant_.id, name_, spec, deadline_of(call), signature_);
    };
    RegionInfo region;
    try {
      region = attempt();
    } catch (const Error& error) {
      if ((error.status() != FF_FULL && error.status() != FF_LIMIT) || !discard_leftovers()) throw;
      region = attempt();
    }
    if (!call.makes_hidden()) signature_.disown(region.full_id());
    return opened(call.handle, region, call.makes_hidden());
  }

  JobReply reopen(const JobCall& call) {
    check_room(call.handle);
    const Reopened found =
        node_.claims.reopen(tenant_.id, name_, {call.region}, signature_.owner()).at(0);
    if (found.status != FF_OK) throw Error(found.status, found.refusal);
    return reopened({call.handle, call.region, call.writable}, found);
  }

  JobReply restore(const std::vector<Restoration>& wanted) {
    if (wanted.size() > kMaxRestorations) fail(FF_INVALID, "too many handles for one call");
    std::vector<FullRegionId> regions;
    std::set<HandleId> seen;
    for (const Restoration& each : wanted) {
      check_room(each.handle, wanted.size());
      if (!seen.insert(each.handle).second) fail(FF_INVALID, "the handle is in use");
      if (each.is_owner) signature_.own(each.region);
      regions.push_back(each.region);
    }
    JobReply reply;
    for (const Reopened& found :
         node_.claims.reopen(tenant_.id, name_, regions, signature_.owner())) {
      const Restoration& asked = wanted.at(reply.restored.size());
      Restored& restored = reply.restored.emplace_back(Restored{found.status});
      if (found.status != FF_OK) continue;
      restored.writable = reopened(asked, found).region.writable;
      handle(asked.handle).is_returning = true;
    }
    return reply;
  }

  JobReply reopened(const Restoration& asked, const Reopened& found) {
    RegionInfo region = found.region;
    // Whoever seals a region must know of every write to it, also after a restart.
    region.writable &= asked.writable && (asked.is_owner || region.kind != RegionKind::kSealed);
    return opened(asked.handle, region, asked.is_owner);
  }

  JobReply note_return() {
    node_.claims.note_return(tenant_.id, signature_.owner());
    for (auto& [id, each] : handles_) {
      each.is_returning = false;
      if (each.is_owner) node_.claims.stop_watching(each.full_id);
    }
    return {};
  }

  JobReply opened(HandleId id, const RegionInfo& region, bool is_owner) {
    job_.partition->locked([&](Agent& agent, Nanos now) {
      agent.open(state_, region, now);
      if (region.writable) ++member_.entry().writers[region.id];
    });
    handles_[id] = {region.id, region.full_id(), region.writable, is_owner};
    if (region.kind != RegionKind::kShared) signature_.hold(region.id);
    return describe(region);
  }

  JobReply publish(Handle& own, Nanos deadline) {
    if (!own.is_owner && !own.has_published) fail(FF_INVALID, "the region is already published");
    bool was_writable = false;
    const Epoch epoch = job_.partition->locked([&](Agent& agent, Nanos /*now*/) {
      was_writable = state_.regions.at(own.region).info.writable;
      return agent.end_loading(state_, own.region);
    });
    RegionInfo region;
    try {
      region = node_.catalog.publish(name_, own.region, epoch, deadline);
    } catch (const Error& error) {
      // Loading goes on, unless this seal or an earlier one may have taken effect.
      if (was_writable && error.status() != FF_UNAVAILABLE) {
        job_.partition->locked([&](Agent& /*agent*/, Nanos /*now*/) {
          state_.regions.at(own.region).info.writable = true;
        });
      }
      throw;
    }
    signature_.disown(own.full_id);
    own.is_owner = false;
    own.has_published = true;
    job_.partition->locked([&](Agent& agent, Nanos now) { agent.update(state_, region, now); });
    return describe(region);
  }

  JobReply declare_index(const JobCall& call) {
    if (call.id_bytes != 4 && call.id_bytes != 8) fail(FF_INVALID, "an id has 4 or 8 bytes");
    if (call.row_bytes == 0 || call.row_bytes > IndexFollower::kMaxRowBytes) {
      fail(FF_LIMIT, "a row has from 1 to {} bytes", IndexFollower::kMaxRowBytes);
    }
    const RegionId index = handle(call.handle).region;
    const RegionId target = handle(call.target).region;
    job_.partition->locked([&](Agent& /*agent*/, Nanos /*now*/) {
      auto& links = job_.index_links;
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

  JobReply close(HandleId id) {
    const Handle closed = handle(id);
    handles_.erase(id);
    job_.partition->locked([&](Agent& agent, Nanos now) {
      auto& writers = member_.entry().writers;
      if (closed.writable && --writers[closed.region] == 0) {
        writers.erase(closed.region);
        Agent::forbid_writes(state_, closed.region);
      }
      agent.close(state_, closed.region, now);
    });
    const auto has_it = [&](const auto& other) { return other.second.region == closed.region; };
    if (std::ranges::none_of(handles_, has_it)) signature_.let_go(closed.region);
    node_.claims.release(tenant_.id, closed.region, signature_.owner());
    if (closed.is_owner) {
      signature_.disown(closed.full_id);
      std::set<Owner> unknown;
      const bool is_held = node_.roll.is_held(tenant_.id, closed.region, unknown);
      node_.claims.discard(name_, closed.region, is_held ? Lifetime::kCreator : Lifetime::kHolders);
    }
    return {};
  }

  const JobServices& node_;
  const std::string credential_;
  const TenantInfo tenant_;
  JobTable::Member member_;
  AttachedJob& job_;
  Job& state_;
  const JobRef name_;
  Signature signature_;
  std::map<HandleId, Handle> handles_;
  bool has_hung_up_ = false;
};

JobReply refusal(const Error& error) {
  return {.status = static_cast<std::uint32_t>(error.status()),
          .message = std::string(error.what()).substr(0, 2 * kMaxTextBytes)};
}

// The agent may be short of threads or memory, which is no fault of the program.
Error as_error(const std::exception& error) {
  if (const auto* known = dynamic_cast<const Error*>(&error)) return *known;
  if (dynamic_cast<const std::system_error*>(&error) != nullptr ||
      dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return {FF_LIMIT, fmt::format("the agent is short of threads or memory: {}", error.what())};
  }
  spdlog::error("a job failed: {}", error.what());
  return {FF_INTERNAL, error.what()};
}

void converse(Visit& visit, const JobServices& node, bool& is_greeted) {
  const LocalSocket& socket = visit.socket();
  const auto greeting = socket.receive(kGreetingTimeout);
  if (!greeting) return;
  const auto call = unpack<AttachCall>(greeting->bytes);
  if (call.version != kJobProtocolVersion) {
    fail(FF_INVALID, "the library speaks version {} and the agent version {}: use one release",
         call.version, kJobProtocolVersion);
  }
  JobSession session(node, call, socket);
  is_greeted = session.greet(socket);
  if (!is_greeted) return;
  while (const auto packet = socket.receive(kNever)) {
    // A socket that is closed with calls unread is reset, which would hide the farewell.
    if (!visit.begin_call()) continue;
    JobReply reply;
    try {
      auto next = unpack<JobCall>(packet->bytes);
      if (socket.has_hung_up()) next.deadline = 0;  // Nobody waits for it any more.
      reply = session.answer(next);
    } catch (const Error& error) {
      reply = refusal(error);
    }
    if (!socket.send_patiently(pack(reply))) break;
    visit.end_call();
  }
  if (visit.has_left()) session.note_hang_up();
}

}  // namespace

void serve_job(Visit& visit, const JobServices& node) {
  bool is_greeted = false;
  try {
    converse(visit, node, is_greeted);
  } catch (const std::exception& error) {
    if (!is_greeted) return refuse_job(visit.socket(), error);
    // A refusal would say that the call had no effect. The process attaches again instead.
    spdlog::error("a job's connection failed: {}", error.what());
  }
}

void refuse_job(const LocalSocket& socket, const std::exception& cause) {
  const Error error = as_error(cause);
  static LogTopic refusals(spdlog::level::warn);
  refusals.write(fmt::format("refused a job: {}", error.what()), clock_now());
  // Only the fields that every release's reply starts with, so that any library can show it.
  const JobReply reply = refusal(error);
  static_cast<void>(socket.send(pack(std::tie(reply.status, reply.message))));
}

}  // namespace ff
