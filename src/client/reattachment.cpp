#include "client/reattachment.h"

#include "client/forks.h"
#include "protocol/kept_placement.h"

namespace ff {

Reattachment::Reattachment(std::unique_ptr<AgentSocket> socket, const AttachCall& call,
                           const Handles& handles, const std::vector<JobCall>& declarations,
                           Attachment* earlier)
    : call_(call), earlier_(earlier), socket_(std::move(socket)) {
  for (const auto& handle : handles) {
    if (steps_.empty() || steps_.back().handles.size() == kMaxRestorations) {
      steps_.push_back({{.verb = JobVerb::kRestore}});
    }
    steps_.back().call.restorations.push_back(
        {handle->number, handle->full_id, handle->writable, handle->is_owner});
    Restoration& added = steps_.back().call.restorations.back();
    added.size_bytes = handle->info().size_bytes;
    added.placement = kept_placement(handle->info(), added.size_bytes);
    if (earlier != nullptr && handle->refusal == FF_OK)
      handle->served = earlier->leases().served_map();
    added.served = handle->served;
    steps_.back().handles.push_back(handle);
  }
  // Another process may have sealed a region, and its leases have then ended.
  for (const auto& handle : handles) {
    if (handle->kind != RegionKind::kSealed || handle->info().sealed_epoch != 0 || handle->is_owner)
      continue;
    steps_.push_back({{.verb = JobVerb::kRefresh, .handle = handle->number}, {handle}});
  }
  for (const JobCall& declaration : declarations) steps_.push_back({declaration});
  if (call.job.incarnation != 0) steps_.push_back({{.verb = JobVerb::kReturned}});
  socket_->greet(call);
}

std::shared_ptr<Attachment> Reattachment::advance(Nanos until) {
  if (!attachment_ && !take_greeting(until)) return nullptr;
  for (; !steps_.empty(); steps_.pop_front()) {
    if (!take(steps_.front(), until)) return nullptr;
  }
  return attachment_;
}

bool Reattachment::take_greeting(Nanos until) {
  if (!socket_->await_reply(until)) return false;
  const ForkGuard guard;
  std::vector<FileDescriptor> files;
  const auto reply = socket_->take_reply(&files);
  if (!reply) return false;
  if (files.size() != kJobFiles + reply->worker_counts.size()) {
    fail(FF_LIMIT, "can't attach: too many open files");
  }
  attachment_ =
      std::make_shared<Attachment>(std::move(socket_), call_, *reply, std::move(files), earlier_);
  return true;
}

// A region that is gone, or no longer granted, fails only the calls that use it.
bool Reattachment::take(const Step& step, Nanos until) {
  if (!socket().is_owed_a_reply() && !socket().send(step.call)) return false;
  if (!socket().await_reply(until)) return false;
  std::optional<JobReply> reply;
  try {
    reply = socket().take_reply();
  } catch (const Error& error) {
    if (step.call.verb == JobVerb::kRefresh) return true;
    const bool is_declaration =
        step.call.verb != JobVerb::kRestore && step.call.verb != JobVerb::kReturned;
    if (!is_declaration || error.status() == FF_UNAVAILABLE) throw;
    return true;
  }
  if (!reply) return false;
  if (step.call.verb == JobVerb::kRefresh) {
    const ForkGuard guard;
    step.handles.front()->describe(std::move(reply->region));
    return true;
  }
  for (std::size_t at = 0; at < step.handles.size(); ++at) {
    RegionHandle& handle = *step.handles[at];
    const auto [status, writable, was_rolled_back] = reply->restored.at(at);
    if (was_rolled_back) attachment_->note_rollback();
    if (status == FF_OK) {
      handle.writable = writable;
      handle.id = static_cast<RegionId>(handle.full_id);
      ++handle.reopenings;
    }
    handle.refusal = static_cast<Status>(status);
    if (status != FF_OK) handle.id = 0;
  }
  return true;
}

}  // namespace ff
