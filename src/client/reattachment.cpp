#include "client/reattachment.h"

#include "client/forks.h"

namespace ff {

Reattachment::Reattachment(std::unique_ptr<AgentSocket> socket, const AttachCall& call,
                           const Handles& handles, const std::vector<JobCall>& declarations)
    : call_(call), socket_(std::move(socket)) {
  for (const auto& handle : handles) {
    steps_.push_back({{.verb = JobVerb::kReopen,
                       .handle = handle->number,
                       .region = handle->full_id,
                       .writable = handle->writable,
                       .is_owner = handle->is_owner},
                      handle});
  }
  for (const JobCall& declaration : declarations) steps_.push_back({declaration});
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
  if (files.size() != kJobFiles) fail(FF_LIMIT, "can't attach: too many open files");
  attachment_ = std::make_shared<Attachment>(std::move(socket_), call_, *reply, std::move(files));
  return true;
}

// A region that is gone, or no longer granted, fails only the calls that use it.
bool Reattachment::take(const Step& step, Nanos until) {
  if (!socket().is_owed_a_reply() && !socket().send(step.call)) return false;
  if (!socket().await_reply(until)) return false;
  try {
    const auto reply = socket().take_reply();
    if (!reply || !step.handle) return reply.has_value();
    step.handle->writable = reply->region.writable;
    step.handle->id = reply->region.id;
    step.handle->was_reopened = true;
    step.handle->refusal = FF_OK;
  } catch (const Error& error) {
    if (!step.handle && error.status() != FF_UNAVAILABLE) return true;
    if (error.status() != FF_NOT_FOUND && error.status() != FF_DENIED) throw;
    step.handle->refusal = error.status();
    step.handle->id = 0;
  }
  return true;
}

}  // namespace ff
