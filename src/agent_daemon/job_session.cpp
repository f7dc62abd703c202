#include "agent_daemon/job_session.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "account/report.h"
#include "admin/admin_client.h"
#include "admin/wait_until.h"
#include "agent_daemon/session_snapshots.h"
#include "base/beacon.h"
#include "base/clock.h"
#include "base/pack.h"
#include "net/log_topic.h"
#include "protocol/kept_placement.h"

namespace ff {
namespace {

constexpr Nanos kGreetingTimeout = 5 * kSecond;
constexpr Nanos kLastLockLimit = 50 * kMillisecond;
constexpr std::size_t kMostReservations = 1024;
constexpr std::size_t kRegionsOnRoll = 16;  // See Signature::hold_more.

// When the controllers must be done with a call, if the program is to hear of it in time.
Nanos deadline_of(const JobCall& call) {
  constexpr Nanos kTimeToReply = 100 * kMillisecond;
  if (call.deadline <= clock_now() + kTimeToReply) {
    fail(FF_UNAVAILABLE, "the call expired before the agent could take it up");
  }
  return call.deadline - kTimeToReply;
}

using Calls = std::span<const JobCall>;
using Replies = std::vector<JobReply>;

std::vector<std::string> names_in(Calls calls) {
  std::vector<std::string> names;
  for (const JobCall& call : calls) names.push_back(call.name);
  return names;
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
    job_.threads->locked([&](Agent& agent, Nanos now) {
      agent.note_credential(state_, tenant_.lost_credentials, now);
    });
    signature_.join(name_);
    node.roll.forget_removed_tenants(*node.runtime.map());
  }
  JobSession(const JobSession&) = delete;
  JobSession& operator=(const JobSession&) = delete;
  // The end of a connection is no sign that its process has ended: it may have failed half way
  // through a return. Only the roll tells, and a process that ends leaves that a moment later.
  ~JobSession() {
    for (const auto& each : reservations_) {
      job_.threads->locked(
          [&](Agent& /*agent*/, Nanos /*now*/) { state_.pages.end_reservation(each.second); });
    }
    signature_ = Signature({}, signature_.owner());
    if (has_hung_up_ && !handles_.empty()) {
      std::ignore = wait_until(
          kLastLockLimit, [&] { return !node_.roll.is_absent(tenant_.id, member_.booking()); });
    }
    may_return_ = holds_more_ && node_.roll.is_absent(tenant_.id, member_.booking());
    while (!handles_.empty()) {
      auto& [id, last] = *handles_.begin();
      // One that has yet to return is watched already, under the process's earlier signature.
      last.is_owner &= !last.is_returning;
      const HiddenRegion region{last.full_id, name_, signature_.owner()};
      if (last.is_owner && !node_.roll.has_ended(region)) {
        node_.claims.watch(region);
        last.is_owner = false;
      }
      release(id);
    }
    node_.holds.settle();
  }

  [[nodiscard]] bool greet(const LocalSocket& socket) const {
    const FileDescriptor beacon = make_beacon();
    std::vector<int> files{job_.threads->leases_file(),
                           job_.cache_memory.writable_file.get(),
                           job_.cache_memory.read_only_file.get(),
                           job_.ring_file.get(),
                           job_.demand_bell.file.get(),
                           job_.planner_bell.file.get(),
                           beacon.get(),
                           signature_.fd(),
                           node_.roll.child_locks_file(tenant_.id),
                           job_.request_buffer_pool.file()};
    for (const FileDescriptor& bell : job_.request_buffer_pool.bells()) files.push_back(bell.get());
    const JobReply greeting{.job = {name_.incarnation, name_.job, name_.key},
                            .member = member_.id(),
                            .worker_counts = node_.runtime.worker_counts()};
    return socket.send(pack(greeting), files);
  }
  void note_hang_up() {
    has_hung_up_ = true;
    member_.abandon_channels();
  }

  JobReply answer(const JobCall& call) try {
    if (call.verb != JobVerb::kClose && call.verb != JobVerb::kStats) check_not_expelled();
    switch (call.verb) {
      case JobVerb::kCreate:
      case JobVerb::kOpen:
      case JobVerb::kReopen:
      case JobVerb::kPublish:
      case JobVerb::kDelete:
      case JobVerb::kSync:
      case JobVerb::kRefresh:
        return replies_to({&call, 1}, call).front();
      case JobVerb::kEach:
        return {.parts = replies_to(call.parts, call)};
      case JobVerb::kPublishAll:
        return publish_all(call.snapshot.targets, deadline_of(call));
      case JobVerb::kRestore:
        return restore(call.restorations);
      case JobVerb::kReturned:
        return note_return();
      case JobVerb::kProlong:
        node_.claims.prolong(name_, handle(call.handle).region, call.lifetime);
        return {};
      case JobVerb::kClose:
        if (call.handle != 0) release(call.handle);
        if (call.deadline != 0) node_.holds.settle();  // See AgentLink::begin_many_closes.
        return {};
      case JobVerb::kRename:
        node_.catalog.rename(tenant_.id, call.name, call.new_name, call.replace,
                             {call.change, call.since}, deadline_of(call));
        return {};
      case JobVerb::kRenameFolder:
        node_.catalog.rename_folder({tenant_.id, call.name, call.new_name, call.replace},
                                    {call.change, call.since}, deadline_of(call));
        return {};
      case JobVerb::kSetTime:
        node_.catalog.set_time(tenant_.id, handle(call.handle).full_id,
                               static_cast<Nanos>(call.size_bytes), deadline_of(call));
        return {};
      case JobVerb::kSwapRestoreMarks:
        return swap_restore_marks(call);
      case JobVerb::kCountReceipts:
        return {.receipts = node_.catalog.count_receipts()};
      case JobVerb::kSnapshot:
        return snapshot(call.snapshot, call.deadline);
      case JobVerb::kGrow:
        return grow(call);
      case JobVerb::kList:
        return {.listed = node_.catalog.list(tenant_.id, call.query)};
      case JobVerb::kDeclareIndex:
        return declare_index(call);
      case JobVerb::kPin:
        return pin(handle(call.handle), call.size_bytes);
      case JobVerb::kUnpin:
        return unpin(handle(call.handle));
      case JobVerb::kReserve:
        return reserve(call.handle, call.size_bytes);
      case JobVerb::kReport:
        return {.message = format_report(node_.runtime.account_of(job_))};
      case JobVerb::kStats:
        return {.start = node_.runtime.incarnation(),
                .stats = job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
                  return job_.request_buffer_pool.request_buffers().added_to(state_.stats);
                }),
                .predictor_ns = job_.predictor_ns,
                .predictor_bytes = job_.predictor_bytes};
    }
    fail(FF_INVALID, "unknown call");
  } catch (const ChangeInDoubt& doubt) {
    doubt_names();
    job_.threads->locked([&](Agent& agent, Nanos now) { agent.doubt(doubt.regions, now); });
    if (call.verb == JobVerb::kGrow) handle(call.handle).may_have_grown = true;
    throw;
  }

 private:
  struct Handle {
    RegionId region = 0;
    FullRegionId full_id = 0;
    bool writable = false;
    bool is_owner = false;
    bool has_pinned = false;
    bool is_returning = false;   // Its process has yet to rely on this connection.
    bool has_published = false;  // Its process may not have heard of that, and ask again.
    bool may_have_grown = false;
  };

  // The tenant's next openings go to a controller, which settles what became of a change.
  void doubt_names() const {
    node_.runtime.leases().on_changes({{{1, tenant_.id, ChangeKind::kNewFolder}}}, 0);
  }

  [[nodiscard]] JobReply describe(RegionInfo region) const { return {.region = std::move(region)}; }

  Handle& handle(HandleId id) {
    const auto found = handles_.find(id);
    if (found == handles_.end()) fail(FF_INVALID, "the region is not open");
    return found->second;
  }

  // Without a permit the map may be out of date, and only the catalog knows.
  void check_not_expelled() const {
    const auto [is_expelled, has_permit] = job_.threads->locked([&](Agent& agent, Nanos now) {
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
    return node_.claims.discard_leftovers(tenant_.id, name_, signature_.owner(), known);
  }

  Replies ask_about_disks(Calls calls, std::uint64_t up_to) {
    std::vector<RegionId> regions;
    for (const JobCall& call : calls) {
      const RegionId region =
          regions.emplace_back(call.handle != 0 ? handle(call.handle).region : 0);
      if (region == 0) continue;
      job_.threads->locked([&](Agent& agent, Nanos /*now*/) {
        // A sync seals a hidden region, whichever of the job's handles asks for it.
        if (!state_.regions.at(region).is_sealed()) agent.end_loading(state_, region);
      });
    }
    Replies replies;
    for (auto& [outcome, sync] : node_.catalog.sync(tenant_.id, regions, up_to)) {
      if (calls.size() > 1) sync.obstacle = sync.obstacle.substr(0, 2 * kMaxTextBytes);
      replies.push_back({outcome.status, outcome.refusal.substr(0, 2 * kMaxTextBytes)});
      replies.back().sync = std::move(sync);
    }
    return replies;
  }

  Replies replies_to(Calls calls, const JobCall& whole) {
    if (calls.empty() || calls.size() > kMaxParts ||
        std::ranges::count(calls, calls[0].verb, &JobCall::verb) != std::ssize(calls)) {
      fail(FF_INVALID, "a call has from 1 to {} parts, all of one kind", kMaxParts);
    }
    if (calls[0].verb == JobVerb::kSync) return ask_about_disks(calls, whole.sync_up_to);
    if (calls[0].verb == JobVerb::kRefresh) return refresh(calls);
    Replies replies;
    for (RegionAnswer& each : answer_each(calls, whole)) {
      replies.push_back(each.status == FF_OK
                            ? describe(std::move(each.region))
                            : JobReply{each.status, each.refusal.substr(0, 2 * kMaxTextBytes)});
    }
    node_.holds.settle();
    return replies;
  }

  RegionAnswers answer_each(Calls calls, const JobCall& whole) {
    std::set<HandleId> seen;
    for (const JobCall& call : calls) {
      if (call.verb == JobVerb::kDelete) break;
      if (!seen.insert(call.handle).second) fail(FF_INVALID, "a region is named twice");
      if (call.verb != JobVerb::kPublish) check_room(call.handle, calls.size());
    }
    switch (calls[0].verb) {
      case JobVerb::kCreate:
        return create(calls, whole);
      case JobVerb::kOpen:
        return open(calls);
      case JobVerb::kReopen:
        return reopen(calls);
      case JobVerb::kPublish:
        return publish(calls, deadline_of(whole));
      case JobVerb::kDelete:
        return node_.catalog.remove(tenant_.id, names_in(calls), whole.unlinks, deadline_of(whole));
      default:
        fail(FF_INVALID, "such calls can't be made together");
    }
  }

  static std::vector<NewRegion> specs_in(Calls calls) {
    std::vector<NewRegion> specs;
    for (const JobCall& call : calls) {
      if (call.kind > RegionKind::kPrivate) fail(FF_INVALID, "unknown kind of region");
      if (calls.size() > 1 && !call.makes_hidden())
        fail(FF_INVALID, "regions that are made together start hidden");
      specs.push_back({call.name, call.size_bytes, call.kind, call.replace, call.pinned_server,
                       call.hidden, call.block_bytes, Owner{}, call.first_block_bytes,
                       call.min_servers, call.like, call.inline_states,
                       static_cast<RegionId>(call.predecessor.value_or(0))});
    }
    return specs;
  }

  RegionAnswers create(Calls calls, const JobCall& whole) {
    const std::vector<NewRegion> specs = specs_in(calls);
    RegionAnswers made(calls.size(), {FF_FULL});
    const auto lacks_room = [](const RegionAnswer& answer) {
      return answer.status == FF_FULL || answer.status == FF_LIMIT;
    };
    const auto attempt = [&] {
      const NodeLeases::Opening opening(node_.runtime.leases());
      fill_in(made, lacks_room, specs, [&](std::vector<NewRegion> wanted) {
        return node_.claims.create(tenant_.id, name_, std::move(wanted), deadline_of(whole),
                                   signature_);
      });
      for (std::size_t at = 0; at < calls.size(); ++at) {
        if (made[at].status == FF_OK && !handles_.contains(calls[at].handle))
          opened(calls[at].handle, made[at].region, /*is_owner=*/true, opening);
      }
    };
    try {
      attempt();
      if (std::ranges::any_of(made, lacks_room) && discard_leftovers()) attempt();
      if (!calls[0].makes_hidden() && made[0].status == FF_OK)
        publish(calls, deadline_of(whole)).front().check();
    } catch (const Error& error) {
      for (const JobCall& call : calls) {
        if (!handles_.contains(call.handle)) continue;
        if (error.status() == FF_UNAVAILABLE) leave_to_sweep(handle(call.handle));
        release(call.handle);
      }
      throw;
    }
    return made;
  }

  RegionAnswers open(Calls calls) {
    const NodeLeases::Opening opening(node_.runtime.leases());
    const auto losses = job_.threads->locked([&](Agent& agent, Nanos now) {
      return agent.has_permit(now) ? std::optional(agent.map()->losses_of(tenant_.id))
                                   : std::nullopt;
    });
    RegionAnswers all(calls.size(), {FF_PENDING});
    for (std::size_t at = 0; losses && at < calls.size(); ++at) {
      if (auto known = opening.look_up(*losses, calls[at].name, clock_now()))
        all[at] = {.region = std::move(*known)};
    }
    const auto is_unknown = [](const RegionAnswer& answer) { return answer.status == FF_PENDING; };
    fill_in(all, is_unknown, names_in(calls), [&](const std::vector<std::string>& names) {
      RegionAnswers found = node_.catalog.open(tenant_.id, names);
      for (std::size_t at = 0; at < names.size(); ++at) {
        if (found.at(at).status == FF_OK) opening.remember(tenant_.id, names[at], found[at].region);
      }
      return found;
    });
    for (std::size_t at = 0; at < calls.size(); ++at) {
      if (all[at].status == FF_OK)
        opened(calls[at].handle, all[at].region, /*is_owner=*/false, opening);
    }
    return all;
  }

  RegionAnswers reopen(Calls calls) {
    std::vector<Restoration> wanted;
    for (const JobCall& call : calls) wanted.push_back({call.handle, call.region, call.writable});
    return reopen(wanted);
  }

  RegionAnswers reopen(const std::vector<Restoration>& wanted) {
    std::vector<FullRegionId> regions(wanted.size());
    std::ranges::transform(wanted, regions.begin(), &Restoration::region);
    const NodeLeases::Opening opening(node_.runtime.leases());
    RegionAnswers all = node_.catalog.reopen(tenant_.id, name_, regions);
    for (std::size_t at = 0; at < wanted.size(); ++at) {
      if (all.at(at).status != FF_OK) continue;
      const Restoration& asked = wanted[at];
      RegionInfo& region = all[at].region;
      if (region.size_bytes < asked.size_bytes ||
          kept_placement(region, asked.size_bytes) != asked.placement) {
        all[at] = {FF_NOT_FOUND, "a restore has undone the region's growth"};
        continue;
      }
      // After a publication in doubt, an honest program too claims a region that has its name.
      const Authorship made = asked.is_owner ? all[at].authorship : Authorship::kAnothers;
      const bool is_owner = made == Authorship::kHidden;
      // Whoever seals a region must know of every write to it, also after a restart.
      region.writable &= asked.writable && (is_owner || region.kind != RegionKind::kSealed);
      opened(asked.handle, region, is_owner, opening);
      handle(asked.handle).has_published = made == Authorship::kPublished;
    }
    secure_replaced(wanted, all);
    return all;
  }

  // Their last other holder may let go at any moment.
  void secure_replaced(const std::vector<Restoration>& wanted, RegionAnswers& all) {
    std::vector<RegionId> replaced;
    for (const RegionAnswer& each : all) {
      if (each.is_replaced) replaced.push_back(each.region.id);
    }
    std::vector<RegionId> deleted;
    try {
      deleted = node_.holds.secure(replaced);
    } catch (const Error&) {
      for (const Restoration& each : wanted) {
        if (!handles_.contains(each.handle)) continue;
        handle(each.handle).is_owner = false;  // The process keeps it, and will try again.
        release(each.handle);
      }
      throw;
    }
    for (std::size_t at = 0; at < all.size(); ++at) {
      if (!all[at].is_replaced || std::ranges::count(deleted, all[at].region.id) == 0) continue;
      release(wanted[at].handle);
      all[at] = {FF_NOT_FOUND, "the region has been deleted"};
    }
  }

  // Those whose map a restore from a backup has undone. See controller/restores.h.
  [[nodiscard]] std::set<FullRegionId> undone_among(const std::vector<Restoration>& wanted) const {
    const auto is_current = [&] { return node_.runtime.epoch() >= node_.registration.map.epoch; };
    if (!wait_until(kSecond, is_current)) fail(FF_UNAVAILABLE, "the agent has no current map yet");
    const MapPtr map = node_.runtime.map();
    std::set<FullRegionId> undone;
    for (const Restoration& each : wanted) {
      if (each.served.is_undone_in(*map)) undone.insert(each.region);
    }
    return undone;
  }

  JobReply restore(const std::vector<Restoration>& wanted) {
    if (wanted.size() > kMaxRestorations) fail(FF_INVALID, "too many handles for one call");
    std::set<HandleId> seen;
    for (const Restoration& each : wanted) {
      check_room(each.handle, wanted.size());
      if (!seen.insert(each.handle).second) fail(FF_INVALID, "the handle is in use");
      // Before the catalog is asked, or a sweep could take it meanwhile. The roll is the tenant's.
      if (each.is_owner) signature_.own(each.region);
    }
    const std::set<FullRegionId> undone = undone_among(wanted);
    if (!undone.empty()) node_.claims.discard_undone(tenant_.id, name_, undone);
    JobReply reply;
    for (const RegionAnswer& found : reopen(wanted)) {
      const Restoration& asked = wanted.at(reply.restored.size());
      Restored& restored = reply.restored.emplace_back(Restored{found.status});
      restored.was_rolled_back = undone.contains(asked.region);
      if (asked.is_owner && found.authorship != Authorship::kHidden)
        signature_.disown(asked.region);
      if (found.status != FF_OK) continue;
      restored.writable = found.region.writable;
      handle(asked.handle).is_returning = true;
    }
    return reply;
  }

  JobReply note_return() {
    node_.holds.note_return(tenant_.id, signature_.owner());
    for (auto& [id, each] : handles_) {
      each.is_returning = false;
      if (each.is_owner) node_.claims.stop_watching(each.full_id);
    }
    return {};
  }

  void opened(HandleId id, const RegionInfo& region, bool is_owner,
              const NodeLeases::Opening& opening) {
    job_.threads->locked([&](Agent& agent, Nanos now) {
      agent.open(state_, region, now);
      state_.regions.at(region.id).is_being_loaded =
          is_owner && region.kind != RegionKind::kPrivate;
      agent.apply(opening.changes_to(region.id), now);
      if (region.writable) ++member_.entry().writers[region.id];
    });
    handles_[id] = {region.id, region.full_id(), region.writable, is_owner};
    if (region.kind == RegionKind::kShared) return;
    const bool is_sealed = region.kind == RegionKind::kSealed;
    if (is_sealed) node_.holds.hold(tenant_.id, region.id, signature_.owner());
    if (!is_sealed || on_roll_.size() < kRegionsOnRoll) {
      signature_.hold(region.id);
      on_roll_.emplace(region.id, id);
    } else if (!holds_more_) {
      signature_.hold_more();
      holds_more_ = true;
    }
  }

  RegionAnswers publish(Calls calls, Nanos deadline) {
    std::vector<HandleId> ids(calls.size());
    std::ranges::transform(calls, ids.begin(), &JobCall::handle);
    const auto is_ready = [](const RegionAnswer& answer) { return answer.status == FF_OK; };
    return publish_by(ids, [&](RegionAnswers& all, const Intent& intent) {
      std::vector<Publication> wanted;
      for (const JobCall& call : calls)
        wanted.push_back({handle(call.handle).region, call.predecessor});
      fill_in(all, is_ready, wanted, [&](const std::vector<Publication>& ready) {
        return node_.catalog.publish(name_, ready, intent.map_epoch, deadline);
      });
    });
  }

  JobReply publish_all(const std::vector<HandleId>& ids, Nanos deadline) {
    JobReply reply;
    Epoch& epoch = reply.region.sealed_epoch;
    const RegionAnswers answers = publish_by(ids, [&](RegionAnswers& all, const Intent& intent) {
      std::ranges::for_each(all, &RegionAnswer::check);
      epoch = node_.catalog.publish_all(intent, deadline);
      for (std::size_t at = 0; at < all.size(); ++at) {
        all[at].region = job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
          return as_published(state_.regions.at(intent.regions[at]).info, epoch);
        });
      }
    });
    node_.holds.settle();
    std::ranges::for_each(answers, &RegionAnswer::check);
    return reply;
  }

  // Ends the loading of each. `ask` is given the refusals so far, and gets the other answers.
  RegionAnswers publish_by(const std::vector<HandleId>& ids,
                           const std::function<void(RegionAnswers&, const Intent&)>& ask) {
    RegionAnswers all(ids.size());
    std::vector<bool> was_writable(ids.size());
    Intent intent{name_};
    for (const HandleId id : ids) intent.regions.push_back(handle(id).region);
    for (std::size_t at = 0; at < ids.size(); ++at) {
      try {
        const Handle& own = handle(ids[at]);
        if (!own.is_owner && !own.has_published)
          fail(FF_INVALID, "the region is already published");
        job_.threads->locked([&](Agent& agent, Nanos /*now*/) {
          const bool is_writable = state_.regions.at(own.region).info.writable;
          intent.map_epoch = agent.end_loading(state_, own.region);
          was_writable[at] = is_writable;
        });
      } catch (const Error& error) {
        all[at] = {error.status(), error.what()};
      }
    }
    try {
      ask(all, intent);
    } catch (const Error& error) {
      if (error.status() == FF_UNAVAILABLE) doubt_names();
      for (RegionAnswer& answer : all) {
        if (answer.status == FF_OK) answer = {error.status(), error.what()};
      }
    }
    for (std::size_t at = 0; at < ids.size(); ++at) {
      note_publication(handle(ids[at]), all[at], was_writable[at]);
    }
    return all;
  }

  void note_publication(Handle& own, const RegionAnswer& answer, bool was_writable) {
    if (answer.status == FF_OK) {
      signature_.disown(own.full_id);
      own.is_owner = false;
      own.has_published = true;
      job_.threads->locked([&](Agent& agent, Nanos now) {
        state_.regions.at(own.region).is_being_loaded = false;
        agent.update(state_, answer.region, now);
      });
    } else if (was_writable && answer.status != FF_UNAVAILABLE) {
      // Loading goes on, unless this seal or an earlier one may have taken effect.
      job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
        state_.regions.at(own.region).info.writable = true;
      });
    }
  }

  JobReply update(const RegionInfo& region) {
    job_.threads->locked([&](Agent& agent, Nanos now) { agent.update(state_, region, now); });
    return describe(region);
  }

  JobReply grow(const JobCall& call) {
    const Handle& own = handle(call.handle);
    if (!own.writable) fail(FF_READ_ONLY, "the region is not open for writing");
    return update(
        node_.catalog.grow(tenant_.id, name_, own.full_id, call.size_bytes, deadline_of(call)));
  }

  // Growth is enforced as a deletion is, so a node with a permit has heard of it.
  std::optional<RegionInfo> known_size(const Handle& own) {
    return job_.threads->locked([&](Agent& agent, Nanos now) {
      const OpenRegion& open = state_.regions.at(own.region);
      const bool is_sure = agent.has_permit(now) || open.info.kind == RegionKind::kPrivate;
      return is_sure && open.is_in_use() && open.grown_to <= open.info.size_bytes
                 ? std::optional(open.info)
                 : std::nullopt;
    });
  }

  // Other nodes may use a growth while it is still being enforced. So only a controller can say
  // that a shared region is too small.
  std::optional<Replies> known_sizes(Calls calls) {
    Replies replies;
    for (const JobCall& call : calls) {
      const auto known = known_size(handle(call.handle));
      if (!known || handle(call.handle).may_have_grown ||
          (known->size_bytes < call.size_bytes && known->kind == RegionKind::kShared)) {
        return std::nullopt;
      }
      replies.push_back(describe(*known));
    }
    return replies;
  }

  Replies refresh(Calls calls) {
    if (auto known = known_sizes(calls)) return std::move(*known);
    std::vector<FullRegionId> ids;
    for (const JobCall& call : calls) ids.push_back(handle(call.handle).full_id);
    try {
      Replies replies;
      for (const RegionAnswer& found : node_.catalog.reopen(tenant_.id, name_, ids)) {
        found.check();
        handle(calls[replies.size()].handle).may_have_grown = false;
        replies.push_back(update(found.region));
      }
      return replies;
    } catch (const Error&) {
      if (auto known = known_sizes(calls)) return std::move(*known);
      throw;
    }
  }

  JobReply snapshot(const SnapshotCall& call, Nanos deadline) {
    std::vector<RegionId> sources;
    std::vector<RegionId> targets;
    sources.reserve(call.sources.size());
    for (const HandleId id : call.sources) sources.push_back(handle(id).region);
    for (const HandleId id : call.targets) {
      const bool is_fit = call.step == CutStep::kRestore || handle(id).is_owner;
      if (!is_fit || !handle(id).writable) fail(FF_INVALID, "a copy must be new, and writable");
      targets.push_back(handle(id).region);
    }
    return {.snapshot = snapshots_.answer(call, sources, targets, deadline)};
  }

  JobReply swap_restore_marks(const JobCall& call) {
    if (call.parts.size() > kMaxParts) fail(FF_INVALID, "a call has {} parts at most", kMaxParts);
    std::vector<MarkSwap> swaps;
    swaps.reserve(call.parts.size());
    for (const JobCall& part : call.parts) {
      swaps.push_back({handle(part.handle).full_id, part.predecessor,
                       static_cast<RestoreMark>(part.size_bytes)});
    }
    JobReply reply;
    for (const auto& each : node_.catalog.swap_restore_marks(tenant_.id, swaps, deadline_of(call)))
      reply.parts.push_back({each.status, each.refusal.substr(0, 2 * kMaxTextBytes)});
    return reply;
  }

  JobReply declare_index(const JobCall& call) {
    if (call.id_bytes != 4 && call.id_bytes != 8) fail(FF_INVALID, "an id has 4 or 8 bytes");
    if (call.row_bytes == 0 || call.row_bytes > IndexFollower::kMaxRowBytes) {
      fail(FF_LIMIT, "a row has from 1 to {} bytes", IndexFollower::kMaxRowBytes);
    }
    const RegionId index = handle(call.handle).region;
    const RegionId target = handle(call.target).region;
    job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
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

  // For a region whose creation has failed half way. The controllers may be away, and its caller
  // must not wait for them again, so the next sweep deletes it.
  void leave_to_sweep(Handle& made) {
    signature_.disown(made.full_id);
    node_.claims.watch({made.full_id, name_, signature_.owner()});
    made.is_owner = false;
  }

  JobReply pin(Handle& own, std::uint64_t size_bytes) {
    const bool had_pinned = own.has_pinned;
    const auto step = [&](Agent& agent, Nanos now) {
      if (!std::exchange(own.has_pinned, true)) ++member_.entry().pinners[own.region];
      return agent.pin_some(state_, own.region, size_bytes, now);
    };
    try {
      while (!job_.threads->locked(step)) std::this_thread::yield();
    } catch (const Error&) {
      if (!had_pinned) unpin(own);
      throw;
    }
    return {};
  }

  JobReply unpin(Handle& own) {
    if (!std::exchange(own.has_pinned, false)) return {};
    job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
      auto& pinners = member_.entry().pinners;
      if (--pinners[own.region] != 0) return;
      pinners.erase(own.region);
      state_.pages.unpin(own.region);
    });
    return {};
  }

  JobReply reserve(HandleId number, std::uint64_t size_bytes) {
    if (size_bytes != 0 && !reservations_.contains(number) &&
        reservations_.size() == kMostReservations) {
      fail(FF_LIMIT, "a process may have {} reservations", kMostReservations);
    }
    const std::size_t pages = size_bytes / kBlockBytes + (size_bytes % kBlockBytes != 0 ? 1 : 0);
    ReservationId& id = reservations_[number];
    for (std::vector<Page> taken;; job_.free_memory(taken)) {
      const auto reserved = job_.threads->locked([&](Agent& agent, Nanos now) {
        if (id == 0) id = state_.pages.begin_reservation();
        return agent.reserve_some(state_, id, pages, taken, now);
      });
      if (!reserved) continue;
      if (pages == 0) reservations_.erase(number);
      return {.reserved_bytes = reserved->pages * kBlockBytes,
              .reservable_bytes = reserved->most_pages * kBlockBytes};
    }
  }

  // The caller settles the node's holds, once for all that it releases.
  void release(HandleId id) {
    unpin(handle(id));
    const Handle closed = handle(id);
    handles_.erase(id);
    job_.threads->locked([&](Agent& agent, Nanos now) {
      auto& writers = member_.entry().writers;
      if (closed.writable && --writers[closed.region] == 0) {
        writers.erase(closed.region);
        Agent::forbid_writes(state_, closed.region);
      }
      agent.close(state_, closed.region, now);
    });
    if (on_roll_.erase({closed.region, id}) != 0) {
      const auto other = on_roll_.lower_bound({closed.region, 0});
      if (other == on_roll_.end() || other->first != closed.region)
        signature_.let_go(closed.region);
    }
    node_.holds.release(tenant_.id, closed.region, signature_.owner(), may_return_);
    if (closed.is_owner) {
      signature_.disown(closed.full_id);
      std::set<Owner> unknown;
      const bool is_held = node_.roll.is_held(tenant_.id, closed.region, unknown);
      node_.claims.discard(name_, closed.region, is_held ? Lifetime::kCreator : Lifetime::kHolders);
    }
  }

  const JobServices& node_;
  const std::string credential_;
  const TenantInfo tenant_;
  JobTable::Member member_;
  AttachedJob& job_;
  Job& state_;
  const JobRef name_;
  Signature signature_;
  SessionSnapshots snapshots_{job_};
  std::map<HandleId, Handle> handles_;
  std::map<HandleId, ReservationId> reservations_;
  std::set<std::pair<RegionId, HandleId>> on_roll_;  // Those whose region has a lock of its own.
  bool holds_more_ = false;
  bool may_return_ = false;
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

bool send_reply(const LocalSocket& socket, std::string_view bytes) {
  constexpr std::size_t kPieceBytes = LocalSocket::kMaxMessageBytes - 1;
  if (bytes.size() <= kPieceBytes) return socket.send_patiently(bytes);
  for (; bytes.size() > kPieceBytes; bytes.remove_prefix(kPieceBytes)) {
    if (!socket.send_patiently(kMorePieces + std::string(bytes.substr(0, kPieceBytes))))
      return false;
  }
  return socket.send_patiently(kLastPiece + std::string(bytes));
}

void converse(ProcessConnection& visit, const JobServices& node, bool& is_greeted) {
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
  const OnBehalf process([&] { return socket.has_hung_up(); });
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
    if (!send_reply(socket, pack(reply))) break;
    visit.end_call();
  }
  if (visit.has_left()) session.note_hang_up();
}

}  // namespace

void serve_job(ProcessConnection& visit, const JobServices& node) {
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
